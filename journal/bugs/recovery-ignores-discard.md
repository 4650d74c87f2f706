# A recovery kept a survivor's writes after the version to discard

**Found by** an independent tester of the archive, a model.

**Symptom.** `restore --recovery --discard-after-version V` reported V, but had applied a later, uncommitted company deletion from the log.

**Cause.** The replay of a survivor's log had no limit and sealed the log's tail. Only the reported version was compared with V.

**Fix.** The replay stops at V, and seals the tail only without that option. It still reads the later commands, for their key rotations and revocations.
Any committed version in the log can now be V, and a backup beyond V yields to the archive.

**Cost.** If a thief's offer forces the option on a recovery, the log's last versions, which are not known to be committed, are lost with it.

**Tests.** `RestoreModelTest`, paths `DISCARD_FROM_LOG` and `DISCARD_BESIDE_SURVIVOR`.
