# Private lookups failed while every known gateway was offline

**Found by** an independent tester of lookups, a model.

**Symptom.** A client that knew nine mirrors, eight of them gone, never found the tenth that the directory listed.

**Cause.** It read only the entries of the eight, and its refresh from the origin waited for a timer.

**Fix.** If those entries yield no gateway, the client reads the directory's first page. A search that eight relays have failed, or all, refreshes a page from the origin, at most once a minute. A first version counted deferred relays too, and so refreshed while a healthy pair was only waiting.

**Cost.** One more request to such a relay, and up to one page a minute from the origin for a client whose private lookups are failing.

**Tests.** "finds a newer gateway" in `private-lookup.test.ts`. `PrivateLookupTest.clientWhoseMirrorsAreGoneFindsAPair` covers the refresh from the origin. The first page has no test in Java.
