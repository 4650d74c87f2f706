# Padded pings blocked the small writes of followers

**Found by** an independent tester of the core, a model.

**Symptom.** With large packets towards the leader lost, all 40 small writes at the followers ended as unknown after one large write had failed there.

**Cause.** [The path probe](leader-without-large-packets-stops-origin.md) ran on followers too, and blocked the connection on which they forward. No release had it.

**Fix.** Only a leader pads its pings.

**Cost.** None.

**Tests.** `ReplicationTest.followerWhoseLargePacketsAreLostForwardsSmallEntries`.
