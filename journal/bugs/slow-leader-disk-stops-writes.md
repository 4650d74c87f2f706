# A leader with a slow disk stopped all writes

**Found by** an independent tester of the core, a model.

**Symptom.** With 8 s per fsync on the leader of three nodes, no write was acknowledged for 91 and 131 s, although the other two were healthy. 0.5.0 does the same.

**Cause.** [The guard against a stalled disk](stalled-leader-disk.md) restarted its count whenever the leader's index moved. A write waits for up to three fsyncs, and times out after 10 s.

**Fix.** `SlowFlushDetector` times one newly sent entry after another. A sample is slow if a majority without the leader has flushed it within 1.5 s, and the leader not within 3 s.
After 10 s of consecutive slow samples, the leader suspends its appends. The script's longest pause was then 11 s at 8 s per fsync, and 12 s at 4 s (one run each).

**Rejected.** Counting how long the leader is behind. With equally slow disks it often is, by their phases alone, and above 1.5 s per fsync [no successor could be elected](slow-disk-prevents-election.md).

**Cost.** One election. A leader below 3 s per fsync can stay.

**Tests.** `StalledDiskTest.leaderWhoseFlushesTakeFiveSecondsIsReplaced`; `LeaderStallDetectorTest`, also for equally slow disks.
