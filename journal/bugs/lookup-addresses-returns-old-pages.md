# `lookupAddresses` returned pages below the floor, or expired ones

**Found by** an independent tester of the client libraries, a model. While a mirror refused the second of two queries, another
lookup of the same client returned version 22. The list then came back with a page of version 16 and a removed review. With a
replaying mirror, a page was 333 s old.

**Cause.** Each batch was checked when it arrived, and not when the list was returned.

**Fix.** The batches raise no floor. When the last has arrived, all are checked against the floor and the clock under the floor's
lock, and the list is repeated if one fails. From the second repetition it keeps that lock for a while, as an overtaken search
does. `finchpost lookup` also repeats a page that has expired while it waited to be printed; that part has no test.

**Cost.** None for a list of one query. On a client whose other lookups keep raising the floor, a list is repeated, and one whose
repetition needs over 5 s fails after 16 rounds ([measurements](busy-client-fails-address-list.md)).

**Test.** `MultiQueryLookupTest`, the three tests of batches.
