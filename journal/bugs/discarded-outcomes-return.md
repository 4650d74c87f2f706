# A second restore brought back the outcomes of discarded versions

**Found by** an independent tester of the archive, a model.

**Symptom.** After a restore with `--discard-after-version`, the archive still ended in the discarded versions. A second restore from it and a mirror had the right records,
but a repeated takedown got its old acknowledgement and did not apply.

**Cause.** A roll-forward replaces the trees and keeps the local copy's metadata, which is right only if that copy is an ancestor of the mirrors' version.

**Fix.** The recovered directory lists the lost version ranges. If one contains the copy's version, the restore starts again from the local sources, limited to the start of that range.
If no source goes back that far, it refuses. This covers archives, backups and survivors alike.

**Not adopted.** Removing the lost rows from the metadata. Outcomes have a version, but removed keys and names have none, and each new table would need its own undo.

**Cost.** In that case the replay and the roll-forward run twice. A backup from a lost range can no longer be rolled forward.

**Tests.** `RestoreModelTest`, its `DISCARD` paths.
