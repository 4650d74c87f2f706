# A leader with a stalled disk was never replaced

**Found by** an independent tester of the origin, a model.

**Symptom.** With the leader's file system frozen, nothing was signed for 320 s, and then every lookup failed.

**Cause.** Ratis commits nothing beyond the leader's own flush, and heartbeats need no disk, so no follower timed out.

**Fix.** The reply to a ping has the flushed and applied indexes. If either stands still on the leader for 200 checks (10 s) while a majority without it is further
ahead, `PeerMonitor` suspends its appends, and the followers elect another. It has its own thread and touches no file. At most 256 incoming calls
wait for the stalled log, so threads do not accumulate.

**Rejected.** An exit touches the stalled disk, and turns a passing stall into a restart. A timeout on the applied index alone would fire on every node during a large takedown.

**Cost.** Writes pause for about 12 s. Peers of 0.5.0 report no indexes, so the guard works once a majority besides the leader is upgraded.

**Tests.** `StalledDiskTest`, for the log and the store; `LeaderStallDetectorTest`.
