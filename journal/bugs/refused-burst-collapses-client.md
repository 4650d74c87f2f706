# A burst of lookups that met refusals failed after the mirror served again

**Found by** an independent tester of the policy fixes, a model.

**Symptom.** A Node client started 5,000 lookups while its only mirror refused for 11 s. In two runs, 3,383 and 4,180 failed.

**Cause.** Since [an earlier fix](stuck-searches-block-other-lookups.md), a refused search released its permit at once and never took one again.
Searches of the same age retried together, and their requests timed out in the client's own event loop.

**Fix.** In both clients, the timer of a refused search needs one of 32 retry permits, which new lookups never wait for.
A refused search also retains its permit for one attempt at each node that is known to respond; otherwise a fast refusal beside a slower answer lifted the bound.
All 5,000 lookups then had answers in 31 s. In the earlier bug's case, 40 of 40 lookups succeeded within 181 ms.

Requests to a silent origin hold no permit, so thousands can be pending. Mirror selection and connect timeouts no longer visit their searches; the decisions are unchanged.
With in-memory nodes, a silent origin and 200 refused lookups a second, on overloaded cores, 81 of 90 other lookups missed a 10 s deadline before both changes,
50 with the permits alone, and 6 with both (one run each).

**Cost.** At most 32 retries per round trip, so a backlog of refused searches ends later.

**Tests.** `ConcurrentLookupTest.burstOfRefusedSearchesRetries32AtATime` and `refusedSearchRetainsPermitWhileItAwaitsAnsweringNode`;
`client.test.ts`, "a burst of refused searches retries", "a refused search retains its permit" and "mirror selection does not visit".
