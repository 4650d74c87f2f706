# A leader whose large packets were lost stopped the origin

**Found by** an independent tester of the core, a model.

**Symptom.** With the leader's packets of over 1,400 bytes dropped, one write of 600 kB stopped all signing for the whole run of 341 s.

**Cause.** The append stalled on the connection for large calls, while the small heartbeats on the other one prevented an election.

**Fix.** After a large call has failed, the leader's pings are padded beyond one packet until one succeeds. On such a link they block the heartbeats' connection.

**Rejected.** Resigning after failed appends would also depose every leader on [slow links](slow-peer-link-stops-origin.md), before its timeouts have grown.

**Cost.** 10 kB per failed large call, or twice a second while the peer is silent.

**Tests.** `ReplicationTest.leaderWhoseLargePacketsAreLostIsReplaced`.
