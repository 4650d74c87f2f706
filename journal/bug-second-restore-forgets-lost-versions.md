# A second restore forgets which versions the first one lost

**Found by** an independent tester of the restore fixes, a model. **Open.**

**Symptom.** After a restore that lost a takedown, and a second restore from the same backup, `review spread` confirms that takedown again.

**Cause.** `LostVersions` is store metadata, which mirrors do not have. A fix must put it into a signed tree; none was attempted.

**Test.** The expected failure `RestoreTest.secondRestoreFromOneBackupRemembersTheVersionsThatTheFirstLost`.
