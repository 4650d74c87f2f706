# A follower applied entries that were never committed

**Found by** an independent tester of consensus, a model.

**Symptom.** A follower signed versions with entries that the majority never had.

**Cause.** An old leader's append stalled between Ratis's check and its write. A newer leader's heartbeat advanced the commit index meanwhile, and the
append then replaced the committed entries.

**Fix.** That of [the same race on a leader](leader-truncates-own-log.md).

**Cost.** None beyond that fix.

**Tests.** `AtomicAppendsTest.appendThatAnotherLeadersCommitOvertookChangesNothing`.
