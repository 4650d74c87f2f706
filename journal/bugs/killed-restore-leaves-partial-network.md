# SIGKILL during the last renames of `restore` left an incomplete network

**Found by** an independent tester of the restore fixes, a model.

**Symptom.** The target directory had the records but lacked other files, and a repeat was refused until it was deleted. No write was lost.

**Cause.** `StagingDirectory` renames each entry separately, since the target can have other files. `network create` had the same gap.

**Fix.** The store moves last. `MergeJournal` lists the entries first, so a failed command or the next one moves those of an incomplete merge back. It leaves an entry whose files have changed.
Completing the merge instead was rejected: the repeat can have other arguments.

**Cost.** None.

**Test.** `StagingDirectoryTest`.
