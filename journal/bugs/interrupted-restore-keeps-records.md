# An interrupted restore left all records

**Found by** an independent tester of the operator's tools, a model.

**Symptom.** After SIGTERM in the last step, the whole store remained without the other files, and the command could not be
repeated.

**Cause.** The store left the staging directory before the other files were written.

**Fix.** `restore` and `network create` write every file in a staging directory. A signal waits for the final renames.

**Cost.** None measured.

**Test.** `DamagedBackupTest.terminatedRestoreLeavesNoStoreWithoutTheOtherFiles`.
