# Concurrent lookups took minutes to fail

**Found by** an independent tester of the clients, a model. Release 7a349fac did not have it.

**Symptom.** While 300 mirrors and the origin refused connections, a single lookup failed after 34 s, but 15 of 16 concurrent ones were still pending after 90 s.

**Cause.** An unreachable mirror's failures must be [10 s apart](search-ends-within-one-interruption.md), and each search measured that from its own first failure. The shared scan kept giving it mirrors that only other searches had asked, and each began another 10 s.

**Fix.** The health table keeps each node's latest failure that another has followed after 10 s. A search requires that one to be no older than itself, whichever search saw it. This replaces the time in each search's own record,
and also covers mirrors that the search has not asked, which the rule had omitted. The tester's 16 lookups now end within 31 s in Java and 34 s in Node.

**Not adopted.** The start of the node's current run of failures. It can precede the search, so one failure inside a short interruption would suffice again.

**Cost.** A node's row holds the times of its failures in the 10 s before the last.

**Tests.** `ConcurrentFailureTest`, with up to 32 lookups and 1,400 mirrors, and the decision vector `concurrent lookups share their failures`.
