# The active version could evict each of its successors

- **Found by** an independent tester of the mirror fixes, a model, as a lead.
- **Symptom.** In a unit test with heap for one older top tree, and versions that each change most buckets, the active version fell 30 versions behind. It was not tried on a running mirror.
- **Cause.** The active version always had the highest priority in the heap budget, so each later version was evicted before its root arrived.
- **Fix.** Once a served version is 25 s old and a later root is known, the versions that await roots have priority.
- **Cost.** Under such a load, the node has no active version for about one root delay in every 25 s.
- **Test.** `ReplicaTest.activeVersionAdvancesIfTheBudgetHoldsOnlyOneOlderTree`.
