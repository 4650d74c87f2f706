# An archive accepted another network's history

**Found by** an independent tester of the archive, a model, by reading.

**Symptom.** A re-created network could continue an old archive. Its bases would replace the old network's, and the old bases' higher versions would satisfy every purge.

**Cause.** The archiver treated any new history as a restore. Retention kept everything after the first base that looked current.

**Fix.** The archiver refuses nodes whose first trust root differs from the archive's. For archives that are already mixed, no base outlives a later one, and the purged version is the lowest of the kept bases.

**Cost.** A new network needs an empty directory.

**Tests.** `ArchiverTest.archiveOfAnotherNetworkIsNotChanged`, `BaseRetentionTest.baseWithAHigherVersionDoesNotOutliveALaterBase`.
