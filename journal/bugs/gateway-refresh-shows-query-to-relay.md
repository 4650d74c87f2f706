# A gateway named a private query to its relay when it refreshed the section

**Found by** an independent tester of the log of roots, a model.

**Symptom.** After an edit, a relay received the partition hashes of companies that one of its clients had just looked up privately.

**Cause.** The relay's operator was excluded only while the lookup was pending. The cached section was then refreshed at any holder.

**Fix.** A private lookup's sections have cache keys that the refresher cannot list. Not counting the reads would have left a leak, because read counts come from a sketch whose entries collide.
The operator now travels with the request instead of a table by partition. That also ends two testers' lead: the table restricted concurrent direct lookups of the company, and private ones through other relays, which could leave them no holder.

**Cost.** Private and direct lookups share no forwarded section, a private one waits for a holder after each edit of its bucket, and misses through different operators are not coalesced. Not measured.

**Tests.** `RefreshTest.sectionOfAPrivateLookupIsNotRefreshed`, `SectionLoaderTest.privateLoadThatFindsNoHolderFailsNoOtherLoad`.
