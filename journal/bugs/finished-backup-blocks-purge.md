# A finished backup delayed a purge

**Found by** an independent tester of the operator's tools, a model.

**Symptom.** 80 s after `admin purge`, removed text was still in the node's `data/backups`.

**Cause.** Only a timeout of 5 minutes deleted a backup's checkpoint.

**Fix.** The command releases the checkpoint when its download ends or fails.

**Cost.** One new admin route.

**Test.** `BackupTakedownTest.finishedBackupLeavesNoCheckpointOnTheNode`.
