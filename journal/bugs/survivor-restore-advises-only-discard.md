# A restore from a survivor advises only to discard writes that its log has

**Found by** a developer, a model, in one rerun of the case of [an earlier bug](survivor-restore-ignores-log.md).

**Symptom.** The origin was killed after a bulk write, and the mirror could not complete its newest version. `restore` refused, but advised only `--discard-after-version`.

**Cause.** A restart from the survivor is advised only if its log has every offered version. A seal by size has no entry, and no later seal named that version.

**Fix.** If the seals do not account for an offer, the command replays the log on its copy and compares whole headers. Matching timestamps would be unsafe,
because another leader's seal by size has the same one. Where a restart may be unsafe, the error names `--recovery`, which replays the log under a new key.

**Cost.** Such a refusal copies the store a second time, in the first copy's space, and replays the log.

**Test.** `RestoreTest.restartIsAdvisedOnlyIfTheLogReplaysToTheVersionThatWasSealedBySize`. It replaces the expected failure in `SurvivorLogTest`,
whose header had arbitrary roots, so that only the unsafe fix could have passed it.
