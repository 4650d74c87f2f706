# `review spread` confirmed a takedown that a restore had lost

**Found by** an independent tester of the operator's tools, a model, by reading the code.

**Symptom.** After `restore --accept-data-loss`, the command exited 0 for the version of a takedown that was undone.

**Cause.** It compares version numbers, and a restore continues above all of them.

**Fix.** A restore records the numbers that it skips, and the command fails for those.

**Cost.** One metadata row per restore. Restores by earlier releases have none.

**Test.** `BackupTakedownTest.spreadFailsForATakedownThatARestoreLost`.
