# `restore` advised a restart from a survivor that lacked signed versions

**Found by** an independent tester of the restore fixes, a model.

**Symptom.** With a lagging follower as the survivor, following the advice to override the gate undid a takedown that a mirror held, and signed second roots.

**Cause.** The advice needed only that the log reached every offer, which is also true without any. It ignored `--min-version`, and used an upper bound of the log's last timestamp as a lower bound.

**Fix.** The advice needs the log's own seals to reach every offer and `--min-version`; without that option, every mirror must have made an offer. It names the time after which the origin must not have signed.

**Cost.** After a seal by size, a complete restore can still be refused until `--discard-after-version` names the recovered version.

**Tests.** `RestoreTest.restartFromASurvivorIsAdvisedOnlyIfItsLogReachesTheStatedVersion`.
