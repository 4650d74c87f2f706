# A restore from a survivor advises only to discard writes that its log has

**Found by** a developer, a model, in one rerun of the case of [an earlier bug](bug-survivor-restore-ignores-log.md). **Open.**

**Symptom.** The origin was killed after a bulk write, and the mirror could not complete its newest version. `restore` refused, but advised only `--discard-after-version`.

**Cause,** by reading. A restart from the survivor is advised only if its log has every offered version. A seal by size has no entry, and no later seal named that version.

**Fix.** None was tried. Matching timestamps is unsafe, because another leader's seal by size has the same one. A fix must replay the log and compare roots.
`--recovery` does so, and kept every acknowledged write in one run of the same workload.

**Test.** `SurvivorLogTest.versionSealedBySizeAfterTheLastSealIsInTheLog` is the expected failure.
