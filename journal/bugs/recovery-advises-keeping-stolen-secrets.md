# `restore --recovery` advised a restart with the stolen secrets

**Found by** an independent tester of the recovery, a model.

**Symptom.** Given a survivor's store and an older `--origin-root`, it advised restarting the old group "instead of restoring".

**Cause.** That option and `--accept-data-loss` disable the replay. The refusal for a log with later writes then gave the advice of a plain restore.

**Fix.** A recovery advises omitting those options, so that it replays the log. No cost.

**Test.** `RestoreTest.keyRecoveryNeverAdvisesARestartWithTheStolenSecrets`.
