# `restore` counted a survivor's uncommitted seal as a version

**Found by** an independent tester of the origin's fixes, a model.

**Symptom.** It advised a restart from a deposed leader that lacked the version of `--min-version`.

**Cause.** `SurvivorLog` counted every seal. It also took a mirror's version to be in the log if any seal was later.

**Fix.** A version counts if the store or a later seal's proposer had applied it, or if a mirror offers it with a seal's exact timestamp.

**Cost.** A log cannot show that its last seal was committed. If `--min-version` needs that seal, the error names its timestamp for the operator to compare, and gives no advice to restart.

**Test.** `SurvivorLogTest`, and `RestoreTest.restartFromASurvivorIsAdvisedOnlyIfItsLogReachesTheStatedVersion`.
