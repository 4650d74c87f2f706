# On a full disk, a rotation made the saved version unusable

**Found by** an independent tester of the core, a model.

**Symptom.** After the loss of the origin and a restart, the mirror offered no version, and `restore` could not recover a write that its store held.

**Cause.** `top-tree` is rewritten in place, but `trust.json` needs a new file. The saved version was therefore of a key epoch that the restart did not know.

**Fix.** `VersionSaver` saves nothing while the newest key epoch is unsaved.

**Cost.** Meanwhile the saved version ages.

**Tests.** `VersionSaverTest.versionOfAnUnsavedKeyEpochDoesNotReplaceTheSavedOne`.
