# A disk that filled up repeatedly ended a mirror

- **Found by** an independent tester of mirrors, a model.
- **Symptom.** After four to six episodes within a minute, the mirror exited with OutOfMemoryError.
- **Cause.** Each reopening loaded a 40 MB top tree that shared no node with those of the retained snapshots.
- **Fix.** The store loads its tree against the previous instance. Snapshots count towards the [window's budget](bulk-write-oom.md).
- **Cost.** A comparison with the previous tree for every 1,024 loaded buckets.
- **Test.** `CorruptionTest.reopenedStoreSharesItsTopTreeWithEarlierSnapshots`.
