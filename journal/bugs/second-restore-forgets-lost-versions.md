# A second restore forgot which versions the first one lost

**Found by** an independent tester of the restore fixes, a model.

**Symptom.** After a restore that lost a takedown, and a second restore from the same backup, `review spread` confirmed that takedown again.

**Cause.** `LostVersions` was store metadata, which mirrors do not have.

**Fix.** The ranges are records of the directory tree, which the roll-forward recovers and a restore keeps.

**Cost.** One directory record per restore.

**Test.** `RestoreTest.secondRestoreFromOneBackupRemembersTheVersionsThatTheFirstLost`.
