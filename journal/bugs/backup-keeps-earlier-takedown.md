# A backup kept the text of earlier takedowns

**Found by** an independent tester of the operator's tools, a model.

**Symptom.** A review that was taken down a minute before `backup` was in one of the backup's table files.

**Cause.** A checkpoint has every deleted value that no compaction has dropped, and the command stored it unchanged.

**Fix.** The command purges its copy, and then verifies it.

**Cost.** The copy is rewritten, which can need twice its size on the operator's disk.

**Test.** `BackupTakedownTest.backupHasNoBytesOfAnEarlierTakedown`.
