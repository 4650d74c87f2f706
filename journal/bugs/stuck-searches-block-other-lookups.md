# Searches for a shard without a holder blocked all other lookups

**Found by** an independent tester of the client fixes, a model.

**Symptom.** Beside 5 such lookups a second, 34 of 40 lookups of a company with a reachable holder timed out.

**Cause.** A search kept one of the client's 32 permits while it retried, for up to 60 s.

**Fix.** A search releases its permit once a node has refused it as busy or behind and no answer awaits acceptance.
A search that is only slow keeps it, because more concurrency would slow it further.

The first fix kept the permit for 0.5 s, so over 64 refused lookups a second still queued. Now the timers of refused searches are spaced by their number instead.
That alone collapsed at 200 a second, because most policy events visited every search; they now visit those with a pending attempt.

In Node, with in-memory nodes that respond in 30 ms, other lookups took 32 to 47 ms beside 200 refused ones a second for 70 s.

**Cost.** Each refused search keeps its memory until it fails, which can be up to twice as late. A burst is still served in arrival order, at 32 per round trip: 1.1 s behind 1,000.

**Tests.** `ConcurrentLookupTest.refusedSearchesDoNotBlockOtherLookups` and `burstOfRefusedSearchesIsNotLimitedTo64PerSecond`; `client.test.ts`, "searches that nodes refuse" and "a burst of 1,000 refused searches".
