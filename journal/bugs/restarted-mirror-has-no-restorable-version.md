# A restarted mirror offered no version that it could complete

**Found by** an independent tester of the operator's tools, a model.

**Symptom.** The origin was lost while it sent a version's deltas. After a clean restart of the only mirror, `restore` could recover only the backup.

**Cause.** The mirror saved its served root and its newest manifest. Its store held a version between them, whose manifest and top tree ended with the process.

**Fix.** The file `manifest` also has, for each shard, the newest version that equals the stored shard. The mirror publishes these after a restart, also when it
follows a peer that is less than 32 versions ahead. Its stored directory is that of the newest manifest, so `restore` accepts a later version's directory.

**Rejected.** Serving any stored bucket to repair by its hash would make removed records in unrepaired buckets readable.

**Still open.** A partial mirror stores each delta when it arrives. If every holder of a shard has stored a version that cannot be completed, and restarts, the earlier
state of that shard is gone. Only a full mirror has an [undo log](restart-loses-complete-version.md): a partial one cannot tell which versions other mirrors can complete.
`RestartedMirrorTest.mirrorThatStoredOnlySomeDeltasOfAVersionCanCompleteThePreviousOne` is the expected failure.

**Cost.** One more record in `manifest` per version at which a late shard is stored. Not measured.

**Tests.** `RestoreTest.lastCompleteVersionIsAdvisedAndRecoveredAfterItsFallbackHasExpired`,
`RestartedMirrorTest.partialMirrorKeepsTheVersionOfItsLateShardWhenItFollowsAPeer`.
