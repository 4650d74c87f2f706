# A bulk edit ended mirrors with OutOfMemoryError

- **Found by** an independent tester of mirrors, a model.
- **Symptom.** One `write` of 400,000 scores, or 3,000 edits/s, ended mirrors in their 256 MiB heap.
- **Cause.** Retention was counted in versions. `Replica` kept 32 top trees, and `StoreWriter` 64 trees with every touched key. Summaries, deltas and the differences in `top-tree` were decoded whole, and `FeedLog` kept four versions of any size.
- **Fix.** `WindowBudget` measures the nodes that retained trees do not share, and evicts by priority. `WriteHistory` holds no tree, and a bounded number of key fingerprints. Summaries and deltas are decoded in parts, and a large delta takes several commits. `FeedLog` has a hard limit.
- **Cost.** Each publication visits the unshared nodes of the window. In a burst, peers find fewer old versions. The tester's script ends with both mirrors at the last version.
- **Test.** `ReplicaTest.windowFitsItsHeapShareAndKeepsTheVersionsThatAwaitRoots`, `RetentionTest`, `WriteHistoryTest`, `FeedLogTest.onlyTheNewestVersionIsRetainedBeyondTheHardLimit`.
- **Also run,** once: a `write` of 1,000,000 scores, with one origin node in a heap of 1 GiB, a full mirror and a partial one. No node exited. The full mirror lagged by up to 24 versions.
