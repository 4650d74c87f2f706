# A subdomain's first record arrived between two queries, and the badge showed its parent

**Found by** a simulated test, and then shown in real browsers by an independent tester of the extension, a model, who delayed the
second query for a subdomain of an alias.

**Cause.** Only the first query proved that the subdomain had no records.

**Fix.** Every further query has a range of one record for each nearer host ([One answer per
lookup](../one-answer-per-lookup.md)).

**Cost.** For one nearer host, 93 more bytes of queries and 342 of answers, and no round trip.

**Test.** `redirect-lookup.test.ts`, "a subdomain that gets its first record between two queries …", which was an expected
failure; `site-model.test.ts`.
