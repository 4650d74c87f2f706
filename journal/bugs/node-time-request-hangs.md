# A TypeScript lookup never ended if its mirror ignored a time request

**Found by** an independent tester of lookups, a model.

**Symptom.** No signer was reachable, and a mirror answered the lookup but never `/v1/time`. The lookup was still pending after 150 s. Java's failed with `clock`.

**Cause.** The last request for a proof used the lookup's connection, which leaves timeouts to the selection policy. The policy times out no attempt whose answer is verified.

**Fix.** That request, and the trust chain's after it, have the time search's timeout of 20 s, as in Java. No other attempt was made.

**Cost.** Such a mirror still delays the failure by 20 s per answer.

**Test.** `time.test.ts`, "that the answering node never sends fails the lookup".
