# A forged entry made `monitor` lose its evidence

**Found by** an independent tester of the log of roots, a model.

**Symptom.** A mirror with the online key ended its log with an entry that is no root. `monitor` called its own copy
damaged, exited with 3 and wrote no `fork.json`, also in every later run.

**Cause.** The round went on after the evidence was found. It stored the entry, and then failed to read a version from it.

**Fix.** The first evidence ends the round, before the batch is stored. The command writes `fork.json` and `--evidence`
independently, and only then prints. A volunteer still stores such a batch.

**Cost.** None.

**Tests.** `entryThatIsNoRootIsEvidenceAndIsNotStored` in `LogMonitorTest`.
