# SIGKILL during the last renames of `restore` leaves an incomplete network

**Found by** an independent tester of the restore fixes, a model. **Open.**

**Symptom.** The target directory has the records but lacks other files, and a repeat is refused until it is deleted. No write is lost.

**Cause.** `StagingDirectory.mergeInto` renames each entry separately, since the target can have other files. No fix was attempted.

**Test.** The expected failure in `KnownIssuesTest` of `files`, which stops the merge with a failed rename.
