# A restore dropped the purge request

**Found by** an independent tester of the operator's tools, a model.

**Symptom.** A mirror that was offline during `admin purge` kept the removed text after a restore, and the restored origin was
listed as not purged.

**Cause.** The directory tree was rebuilt from the control state, which lacks the request. No row said that the new log holds no
earlier version.

**Fix.** The recovered request is kept, and the initial state has that row.

**Cost.** None measured.

**Test.** `RestoreTest.purgeRequestAndMirrorQuotaSinceTheBackupAreKept`.
