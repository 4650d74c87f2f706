# A running mirror did not follow a key epoch with lower version numbers

- **Found by** an independent tester of the operator's tools, a model.
- **Symptom.** After a restore that lowered the version number, running mirrors found no source for the new top tree.
- **Cause.** `Prober` compared each source's version with the mirror's last one of the old epoch, so all counted as lagging.
- **Fix.** Until the mirror has published a version of the newest epoch, no source counts as lagging.
- **Cost.** None.
- **Test.** `StoreRepairTest.sourcesOfANewKeyEpochDoNotLagForTheirLowerVersionNumbers`.
