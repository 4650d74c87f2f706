# A backup with a truncated MANIFEST verified as an older version

**Found by** an independent tester of the operator's tools, a model.

**Symptom.** `backup verify` accepted such a backup, and `restore` lost writes that were acknowledged before it was taken.

**Cause.** RocksDB takes a truncated MANIFEST for the result of a crash. It opens the earlier state, which matches its own signed
root, and deletes the later table files.

**Fix.** A checkpoint has only live files, so `ManifestCheck` refuses a backup with a table file that its MANIFEST omits. This
needs no new file, and so covers earlier releases' backups. A node's own store can have such files after a crash; there, the log
beside it shows the missing writes.

**Cost.** None measured.

**Test.** `DamagedBackupTest.verificationRefusesATruncatedManifest`.
