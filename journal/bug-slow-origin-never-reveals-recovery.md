# Short-lived clients never learned of a recovery from a slow origin

**Found by** an independent tester of the client fixes, a model.

**Symptom.** With an origin that took 1.8 s per response, both clients accepted a stolen key in four of four processes after the recovery.

**Cause.** The key-epoch check needs two requests in sequence, of up to 5 s each. `close` cancelled it after 2.5 or 3 s, or at once if no signer was reachable.

**Fix.** The client stores that a check is unfinished, and the next process repeats it before its first lookup. The first fix made `close` wait
instead, which [broke its limit](bug-close-exceeds-limit.md).

**Tests.** `KeyEpochTest.nextProcessAdoptsTheRecoveryFromASlowOrigin`; `key-epoch.test.ts`, "the next process adopts the recovery".
