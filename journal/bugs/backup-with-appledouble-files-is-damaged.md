# A backup with the attribute files of macOS counted as damaged

**Found by** an independent tester of the operator's tools, a model.

**Symptom.** `backup verify` and `restore` said that the MANIFEST omits `._000033.sst`.

**Cause.** The check for a truncated MANIFEST took every name that ends in `.sst` for a table file.

**Fix.** It matches RocksDB's numeric names only. It costs nothing.

**Test.** `DamagedBackupTest.attributeFilesOfMacOsAreNoDamage`.
