# One damaged base made the whole archive unusable

**Found by** an independent tester of the archive, a model.

**Symptom.** The only base of the last timeline had a flipped bit. `restore` failed with every option that kept the later writes, although an earlier timeline was intact and a mirror was current.

**Cause.** The replay chose a timeline from the catalog, before it had read a base.

**Fix.** It tries the timelines from the newest, and then the backup. The damage counts as a gap, so the refusal names the `--discard-after-version` that includes what the mirrors supply.

**Cost.** None for an intact archive.

**Tests.** `ArchiveRestoreTest.earlierTimelineOrBackupReplacesTheOnlyBaseOfTheLastTimeline`.
