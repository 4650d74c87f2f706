# A full mirror on a slow disk refused lookups after the origin was lost

- **Found by** an independent tester of the mirror fixes, a model. It is a regression of [this fix](slow-disk-delays-versions.md).
- **Symptom.** With 4 s per write to the store, 98 of 99 lookups of an edited company got 429.
- **Cause.** `VersionApplier` published all waiting versions at once, but advanced a complete store by one version per commit. Each version had been superseded for over 25 s when it became complete.
- **Fix.** A complete store defers at most 8 versions, and stores them in one commit. From the released version on it still commits each version, because a later one may never get a root. Then 0 of 100 lookups failed, and the first was 5 versions behind.
- **Cost.** A full mirror whose commits take longer than 8 versions needed [another fix](slow-commits-leave-full-mirror-behind.md).
- **Test.** `SynchronizerTest.slowCompleteStoreTrailsThePublishedVersionByOneCommitAtMost`.
