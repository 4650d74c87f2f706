# A loaded proof had no reading of the boot clock

**Found by** an independent tester of the clients, a model.

**Symptom.** After 0.5.0 had stored the last proof, both clients missed a set-back of 120 s between two processes of one boot. Without a signer,
they accepted roots of age 308 to 315 s. The tests show the same for a proof of an earlier boot.

**Cause.** `ProofStore.loadProof` dropped the boot proof after any key change, not only after a recovery. It also never stored a reading for a proof that had none of the current boot.

**Fix.** Loading stores that reading, and only a recovery voids the boot proof. A reading added later can have missed a step, so
of two different proofs, the one with the larger upper bound applies.

**Cost.** One more state write by the first client of a boot. If the wall clock is fast at that moment, the stored proof stays fast until the next proof.

**Tests.** `TimeFallbackTest.loadedProofGetsAReadingOfTheCurrentBoot` and `bootProofSurvivesAKeyRotation`, and the same cases in `time-fallback.test.ts`.
