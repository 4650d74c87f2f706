# The client's own backoff made a gateway a relay

**Found by** an independent tester of private lookups, a model.

**Symptom.** Nine mirrors refused relayed requests for 6 s. In 5 of 50 lookups, a mirror changed its role after only 2 to 4 requests, although most permitted pairs were untried. Both clients did so.

**Cause.** Five seconds without a new pair counted as [a stuck search](../private-pairs.md). The circuit breaker and the retry budget pause that long by themselves.

**Fix.** No role expires while an available relay has an untried, permitted gateway. A relay is available if it responded to its last request and asked for no wait above 5 s, so a lost or lying relay cannot keep the roles for ever.
Under random faults at nine mirrors, such early changes fell from 22 of 71 to 0 of 58.

**Cost.** A search exhausts its present roles first. Of 120 clients with random faults at up to seven of nine mirrors, 7 had a [failed lookup](last-private-pair-not-reached.md) before and 9 after; one run each.

**Tests.** `PairSelectorTest.rolesDoNotExpireDuringABackoffWhileAPermittedPairIsUntried`, and `pair-selector.test.ts`.
