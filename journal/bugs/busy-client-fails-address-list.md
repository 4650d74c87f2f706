# On a busy Java client, a list of addresses failed and stalled other lookups

**Found by** an independent tester of the lookups' fixes, a model, with one honest mirror at a round trip of 100 ms.

| Case | Previous release | With the bug | Fixed |
|---|---|---|---|
| 30 addresses beside 64 threads | 1.4 s | failed after 147 s; other lookups took up to 24 s | 1.9 s |
| 400 addresses beside 2 lookups per second | 9.5 s | failed after 166 s; other lookups took up to 5 s | 10.6 s |

**Cause.** [An overtaken list](lookup-addresses-returns-old-pages.md) was repeated one query at a time, which took longer than it
may retain the floor's lock. The searches that waited for that lock also held every permit, so the list could send nothing
until it had lost the lock.

**Fix.** A repetition sends 32 queries at once, and needs no permit while it has the lock.

**Still open.** A list whose repetition needs over 5 s still fails beside other lookups, and delays them in each of its rounds.
At that round trip it has several thousand addresses, by calculation.

**Cost.** While a list has the lock, a client can have 64 searches instead of 32.

**Test.** `MultiQueryLookupTest.repeatedListSendsItsQueriesConcurrently…`.
