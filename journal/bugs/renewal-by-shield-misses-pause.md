# A renewal by a shield did not reveal paused clocks

**Found by** [an independent tester](../check-delegated-time.md), a model, before any release had it.

**Symptom.** After a pause of both clocks, as in a suspended virtual machine, both clients accepted an expired root with the source `proof`, although an honest shield had renewed the time since. No stolen key was needed.

**Cause.** A renewal used to replace the origin's proof. A delegated one is kept beside it, and the origin's decided alone for up to 22 minutes. In TypeScript, `sessionStore` also restored a proof that a newer root had voided in this way.

**Fix.** A delegated proof over 2 s beyond the origin's bound, slew allowance included, ends that proof's cover. It stays the evidence. The session records the end at once.

**Tests.** `TimeStateSearchTest` (seed 575 failed), the vector "a renewal by a shield reveals paused clocks", and "a restarted worker does not reuse" in `shields.test.ts`.
