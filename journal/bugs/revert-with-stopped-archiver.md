# revert undid only the archived part of a mistake

**Found by** an independent tester of edits, a model. With a stopped archiver and no `--to-version`, it exited 0.

**Cause.** The range ended wherever the archive did.

**Fix.** `revert` asks the origin's audit trail for later edits of that credential, and fails if there are any.

**Cost.** Without `--to-version`, it needs `--config` and a running origin.

**Test.** `RevertTest.archiveThatLacksSomeOfTheEditsIsRefused`.
