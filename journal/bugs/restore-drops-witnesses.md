# A restore silently dropped the witnesses

**Found by** an independent tester of the log of roots, a model.

**Symptom.** Witnesses that had been added in `origin.json` were gone after a restore from the original `network.json`. Receipts failed, and no alert could fire.

**Cause.** The policy is in each node's configuration, which a restore writes from the spec.

**Fix.** The restore refuses a spec without witnesses if the newest checkpoint of any source is cosigned, and says where to find the policy.

**Not adopted.** Replicating the policy. It needs a new log entry, and would help neither with existing backups nor with one from before the witnesses were added.

**Cost.** To drop the witnesses, remove them from `origin.json` after the restore. If every witness was down at the last checkpoint, the omission goes unnoticed.

**Tests.** `ArchiveRestoreTest.cosignedNetworkIsNotRestoredWithoutWitnesses`.
