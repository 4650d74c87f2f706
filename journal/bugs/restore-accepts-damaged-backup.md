# `restore` reported success for a damaged backup

**Found by** an independent tester of the operator's tools, a model.

**Symptom.** With one flipped bit in the backup, `restore` exited 0. All three restored nodes exited at the next full compaction,
and after each restart.

**Cause.** The roll-forward compares stored bucket hashes, and never reads an unchanged bucket.

**Fix.** `StoreVerifier` reads every table checksum and every record, and compares the trees with the signed root. `restore` runs
it first, and refuses. It does not empty the damaged buckets for mirrors to refill: a bucket that none refills would become a
signed absence.

**Cost.** A restore reads the whole backup.

**Test.** `DamagedBackupTest.restoreRefusesABackupWithAFlippedBit`.
