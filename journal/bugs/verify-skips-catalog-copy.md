# `archive verify` did not read `catalog.copy`

**Found by** an independent tester of the archive, a model.

**Symptom.** With a damaged or deleted copy, the archive was called intact.

**Cause.** Nothing decoded the copy.

**Fix.** `verify` checks that the copy is authentic, of this archive, and lists the newest file. The archiver rewrites it at each start, after a failed write, and when it is missing.

**Cost.** None.

**Tests.** `ArchiveFormatTest.damagedForeignOrOutdatedCatalogCopyIsReportedAndRepaired`.
