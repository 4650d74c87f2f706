# `restore` did not ask a shard's only holder

**Found by** an independent tester of the operator's tools, a model.

**Symptom.** `restore` failed, and advised losing writes, if that holder had enrolled after the backup.

**Cause.** The recovered directory was read only after a complete roll-forward.

**Fix.** It is also read after a failed attempt, and the attempt resumes if that adds a mirror.

**Cost.** None measured.

**Test.** `RestoreTest.onlyHolderOfTheBucketsMayHaveEnrolledAfterTheBackup`.

**Not examined.** The script's set-up often fails: a new mirror with a quota of 36 MiB and a shard of 17 MB reports a problem for over two minutes, or has no ready shard.
