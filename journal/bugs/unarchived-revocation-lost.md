# A restore revived a token whose revocation was sealed but not archived

**Found by** an independent tester of the restores, a model.

**Symptom.** The origin was lost directly after it had acknowledged a revocation. The archiver and a mirror were healthy, but neither had that version yet. The restore saw nothing later than the archive, and kept the token.

**Cause.** [The earlier fix](unsealed-revocation-lost.md) answers at the seal, and its reproduction waited 0.4 s before the failure.

**Fix.** `/v1/admin/commands` also waits until the archive has the version, or lags by 2 s. Mirrors are then ahead of the archive, which makes a restore void all credentials. Waiting for the root's release instead would have added the root delay to every command.

**Cost.** A command takes the archive's lag longer, at most 2 s. `archive init` pays those 2 s, because no archiver runs yet.

**Limit.** If the archive lags and no mirror survives, only `--min-version` reveals the loss.

**Test.** `ArchiverTest.revocationWaitsForAStoppedArchiverUntilTheTimeout`.
