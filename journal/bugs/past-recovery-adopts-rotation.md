# After any past recovery, a time proof retired the key of a fresh root

**Found by** the random fault schedule with seed 3105, run by a developer, a model.

**Symptom.** Just after a restore, a new client refused its only mirror: the root had key epoch 14, and the client expected 15.

**Cause.** A client adopted the whole trust chain of a time proof if it contained a recovery, and so also the later rotations. Inferred from the code; the tests show the same failure.

**Fix.** Both clients adopt that chain only up to its last recovery, or up to the configured trust root if that is later.

**Cost.** None.

**Tests.** `FailoverTest.timeProofOfARotationAfterAPastRecoveryDoesNotRetireTheServedRoot`; `client.test.ts`, "after a past recovery are not adopted from a time proof".
