# `backup` printed a stack trace on a full disk

**Found by** an independent tester of the operator's tools, a model.

**Symptom.** If the disk filled after the download, `backup` printed a stack trace.

**Cause.** The command line treated the unchecked `StoreException` as a bug. If the copy failed already while it was opened, the command reported the origin node as damaged.

**Fix.** Every command prints a store failure in one line. `backup` names the output directory, and attributes only corrupt or incompatible data to the node.

**Cost.** None.

**Tests.** `FinchpostCommandTest.storeFailureIsReportedWithoutAStackTrace`, `InterruptedBackupTest.localWriteFailureIsNotReportedAsADamagedNode`.
