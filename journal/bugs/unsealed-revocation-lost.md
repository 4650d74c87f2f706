# A restore revived a token whose revocation was acknowledged

**Found by** an independent tester of the archive, a model.

**Symptom.** The origin was lost 0.4 s after it had acknowledged a revocation. A restore to the exact last version kept the token.

**Cause.** Commands were acknowledged when applied, but archives and mirrors receive only sealed versions. No source had the command, and none showed that something was missing.

**Fix.** `ReplicatedState.awaitSeal` delays the answer to every requested command, purge and enrolment until a version contains it. The nodes' own commands, such as audit results, answer nobody and do not wait.

**Not adopted.** Archiving unsealed entries. The acknowledgement would still precede the copy, and no mirror could reveal the loss.

**Cost.** Each takes one more log entry and up to one version interval, 1 s by default. While no version is sealed, a command takes effect but gets status 503.

**Tests.** `ArchiveRestoreTest.commandIsInTheSealedStateOnceItIsAcknowledged`.
