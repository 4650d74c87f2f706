# `if_unchanged_since` accepted a version that a restore had lost

**Found by** an independent tester of the restores, a model.

**Symptom.** A writer had seen that a company's last review had moved away. A restore lost that move, and the writer's conditional `delete_company` then took down the only copy.

**Cause.** The condition looks for later edits. A restore undoes edits without recording any, and every kept edit is earlier than a lost version.

**Fix.** From log format 6, `UnrecordedEdits` also covers the ranges in `LostVersions`, so the condition fails. Marking every earlier version instead would have refused the conditions on kept versions, and turned each withdrawal into a takedown.

**Cost.** A conditional transaction that is repeated after a restore is refused if its version was lost too. Each conditional operation reads the lost ranges; the effect on the edit rate was not measured.

**Test.** `ArchiveRestoreTest.conditionOnALostVersionIsRefused`.
