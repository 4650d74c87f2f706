# A slow mirror never revealed a recovery to short-lived clients

**Found by** an independent tester of the client fixes, a model.

**Symptom.** With responses of 1.5 s, both clients still accepted the stolen key after three checks.

**Cause.** A check waited 2 s for its mirror, and `close` then cancelled the request.

**Fix.** Unless the origin has just completed the check, it waits for the full timeout.

**Cost.** `close` takes about 6 s if both mirrors of a check are silent.

**Tests.** `key-epoch.test.ts`, "another mirror reveals the recovery", with a delay. `KeyEpochTest.anotherMirrorRevealsTheRecoveryAfterFiveMinutes` fails with the earlier wait.
