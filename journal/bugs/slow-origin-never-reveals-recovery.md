# Short-lived clients never learned of a recovery from a slow origin

**Found by** an independent tester of the client fixes, a model.

**Symptom.** With an origin that took 1.8 s per response, both clients accepted a stolen key in four of four processes after the recovery.

**Cause.** The key-epoch check needs two requests in sequence, of up to 5 s each. `close` cancelled it after 2.5 or 3 s, or at once if no signer was reachable.

**Fix.** `close` always waits for the check, with a timeout that covers both requests. Completing it in the next process instead would delay lookups during an origin outage.

**Cost.** When a check is running, `close` waits about 6 s for a silent origin, and at most 11 s.

**Tests.** `KeyEpochTest.nextProcessAdoptsTheRecoveryFromASlowOrigin`; `key-epoch.test.ts`, "the next process adopts the recovery".
