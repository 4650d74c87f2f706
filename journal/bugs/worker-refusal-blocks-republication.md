# A refused event blocked the republication of a review

**Found by** a model, as a lead; the test below reproduced it.

**Symptom.** A late event read the row of a republished review, and the takedown guard refused it. The event with `--allow-reused-id` was then refused too.

**Cause.** The worker in docs/guides/database.md gave both the same transaction id, and an id keeps its first outcome.

**Fix.** The documented id includes the flag.

**Cost.** Workers should change their ids.

**Tests.** `DocumentedWorkerTest.liftAppliesAfterARefusedEventOfTheSameRevision`.
