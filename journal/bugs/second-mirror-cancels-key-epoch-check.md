# A second mirror on the stolen key ended the key-epoch check

**Found by** an independent tester of the clients, a model.

**Symptom.** Short-lived clients kept the stolen key after three checks, although each had asked an honest mirror that responds in 1.5 s.

**Cause.** The check ended at the first authentic root of any mirror, whatever its key epoch. `close` then cancelled the honest mirror's request.

**Fix.** Both clients await every mirror that they have asked. After a successful check at the origin, that wait is still limited to 1 s.

**Cost.** `close` takes 5 to 6 s if one mirror of a running check is silent, not only if both are.

**Tests.** `KeyEpochTest.secondMirrorOnTheStolenKeyDoesNotEndTheCheck`; `key-epoch.test.ts`, "a second mirror on that key".
