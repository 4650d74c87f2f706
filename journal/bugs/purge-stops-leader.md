# A compaction during a read for a follower ended the leader

**Found by** an independent tester of consensus, a model.

**Symptom.** With a disk that took 300 ms to open a segment, the leader exited with "Failed to load log entry".

**Cause.** Ratis opens a segment outside the log's lock, and `FollowerReplicator` treated every failed read as fatal.

**Fix.** A failed read of an index that has since been compacted ends the batch. The next batch then offers a checkpoint. Other failed reads stay fatal.

**Cost.** None.

**Tests.** `CatchUpTest.leaderSurvivesTheCompactionOfASegmentThatItIsAboutToSend`.
