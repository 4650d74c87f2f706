# A restore from a survivor was refused although it lost nothing

**Found by** reading the code; a test then showed it.

**Symptom.** If the last version had been sealed by size, `restore` reported later writes in the log and needed `--discard-after-version`.

**Cause.** Such a seal has no log entry, so `SurvivorLog` assumed that each batch could have had a version of its own.

**Fix.** A batch that the timestamps leave in doubt counts as recovered if the outcome journal has all its transaction ids.

**Cost.** 8 bytes of memory per transaction that the log has beyond the store. An operator's command among those batches needed [another fix](restore-refused-after-command-in-size-seal.md).

**Test.** `SurvivorLogTest.versionThatWasSealedBySizeHasEveryWriteUpToItsLastEntry`.
