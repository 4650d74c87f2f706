# A private search can end before it reaches the only honest pair

**Open.** **Found by** an independent tester of private lookups, a model.

**Symptom.** Seven of nine mirrors refused every private request with status 503. Each of 24 clients ran eight concurrent lookups, and 13 of the 192 failed after 60 s. With release 7a349fac, 30 failed.

**Cause.** A refusal does not show which member of a pair caused it, so a search may need most of the 72 pairs. The breaker paces refused retries, each [change of roles](../private-pairs.md) takes 5 s, and the search ends after `busySearchMillis` with pairs untried.
Concurrent searches have their own roles, so one cannot always use the pair that another has found.

**Fix.** None was attempted. A search that continued while pairs are untried would have no bound in a large network.

**Test.** "reaches the only working pair of nine mirrors" in `private-lookup.test.ts` is expected to fail.
