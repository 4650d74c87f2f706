# Searches for a shard without a holder blocked all other lookups

**Found by** an independent tester of the client fixes, a model.

**Symptom.** Beside 5 such lookups a second, 34 of 40 lookups of a company with a reachable holder timed out.

**Cause.** A search kept one of the client's 32 permits while it retried, for up to 60 s.

**Fix.** A search releases its permit once a node has refused it as busy or behind, it is 0.5 s old, and no answer awaits acceptance.
A search that is only slow keeps it, because more concurrency would slow it further.

**Cost.** Refused searches are limited by rate, to at most 64 new ones a second, and no longer by count. Above that rate other lookups still queue, which a `todo` test shows.

**Tests.** `ConcurrentLookupTest.refusedSearchesDoNotBlockOtherLookups`; `client.test.ts`, "searches that nodes refuse".
