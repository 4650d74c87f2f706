# A restored backup of log format 4 accepted any `if_unchanged_since`

**Found by** an independent tester of the archive, a model.

**Symptom.** A put that was conditional on a version before a takedown was acknowledged, and the review returned.

**Cause.** A restore raises the log format without the upgrade entry, which is what marks the earlier edits as unrecorded.

**Fix.** Every restore calls `UnrecordedEdits.recordUpgrade`, as the upgrade does. That also covers the tables that format 6 adds.

**Cost.** None.

**Tests.** `ArchiveRestoreTest.backupWithoutEditVersionsRefusesAConditionOnItsVersions`. The tester's script waits for exactly log format 5, which a restore now skips; it was rerun waiting for format 6.
An independent tester confirmed that the test is as strict as the script, and that both its cases fail without the fix.
