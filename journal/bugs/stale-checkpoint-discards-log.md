# A checkpoint that was older than the state replaced it, and acknowledged writes were lost

**Found by** an independent tester of the core, a model.

**Symptom.** During a slow copy, a follower caught up from a new leader and compacted its log. It then installed the older checkpoint, deleted its log and voted.
All 1,400 writes acknowledged meanwhile were lost, and versions were signed twice.

**Cause.** Ratis keeps running during a copy, and the node compared its state with the offer only before the copy.

**Fix.** `CheckpointFetcher` refuses a checkpoint that is older than the state. A first form compared them while Ratis still ran, which left a short race; it now stops
Ratis first. A checkpoint at or after the applied position keeps every later entry of the log.

**Cost.** A refused checkpoint restarts Ratis.

**Tests.** `CheckpointDownloadTest.checkpointIsRefusedIfTheStatePassesItBeforeApplyingStops`.
