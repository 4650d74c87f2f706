# `restore` counts a survivor's uncommitted seal as a version

**Found by** an independent tester of the origin's fixes, a model. **Open;** no fix was attempted.

**Symptom.** It advised a restart from a deposed leader that lacked the version of `--min-version`. Only the time that the advice names shows this.

**Cause.** `SurvivorLog` cannot tell which of the last entries were committed.

**Test.** None yet.
