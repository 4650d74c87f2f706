# `restore` advised an option that it then rejected

**Found by** an independent tester of the operator's tools, a model.

**Symptom.** An operator who used `--trust-root` was told to pass `--recovery`, which only goes with `--offline-key`.

**Cause.** Neither message named the equivalent for a trust root.

**Fix.** The rejection names `keys propose --recovery`.

**Cost.** None.

**Tests.** `RestoreTest.keyRecoveryNeverAdvisesARestartWithTheStolenSecrets`.
