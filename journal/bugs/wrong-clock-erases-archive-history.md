# A wrong date on the archiver's host erased the history

**Found by** an independent tester of operators' mistakes, a model.

**Symptom.** With the host's clock 30 days off in either direction, the archiver took a new base and silently deleted all earlier ones. `revert` then failed.

**Cause.** A base's age was the absolute difference between two readings of that clock.

**Fix.** Age runs from the base's signed time to the signed time that a majority of the nodes reports. The archiver no longer reads its wall clock, and logs each deletion.
The erasure test used to advance the archiver's clock. It now advances the origin's, with the same assertions.

**Cost.** Nodes of the previous release report no time. Until a majority is upgraded, a new archiver copies the log and obeys purges, but takes no periodic base and expires nothing.

**Tests.** `ArchiverTest.clockOfTheArchiverExpiresNothing`, `BaseRetentionTest.baseAfterTheSignedTimeIsKept`.
