# `restore` did not ask a shard's only holder

**Found by** an independent tester of the operator's tools, a model.

**Symptom.** `restore` failed, and advised losing writes, if that holder had enrolled after the backup.

**Cause.** The recovered directory was read only after a complete roll-forward.

**Fix.** It is also read after a failed attempt, and the attempt resumes if that adds a mirror.

**Cost.** None measured.

**Test.** `RestoreTest.onlyHolderOfTheBucketsMayHaveEnrolledAfterTheBackup`.
