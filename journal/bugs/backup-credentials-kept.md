# A restore from an archive and a later backup kept the backup's credentials

**Found by** an independent tester of the archive, a model.

**Symptom.** An operator token that was revoked after the backup worked again.

**Cause.** The rule asked whether an archive was passed, and then took the credentials of whichever source was later.

**Fix.** The planner receives a control state only if the selected copy is the archive's.

**Cost.** A survivor's store that is one empty version ahead of the archive now voids the credentials, as a mirror does.

**Tests.** `ArchiveRestoreTest.laterOfTheArchiveAndTheBackupIsRestored`, `RestoreModelTest`.
