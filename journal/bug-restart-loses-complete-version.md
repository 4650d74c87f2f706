# A restart after a long lag loses a full mirror's last complete version

**Found by** an independent tester of the mirror fixes, a model. **Not fixed.**

**Symptom.** For 40 s, the only full mirror got manifests, and the deltas of some shards, from a partial mirror. The origin was lost, and both mirrors restarted.
`restore` then advised the backup's version 38, before a takedown in 39. Without the restart it advised 45.

**Cause.** Once its lag has expired, a full mirror stores the deltas that it has. The records that they replace remain only in a RocksDB snapshot, which ends with the process.
The test shows this: the old bucket is readable before the restart; afterwards the version's manifest is still offered, but no snapshot has the bucket.
The partial mirror has replaced the same records, and no node ever had the late shards at a later version. So after the restarts, no version since the backup has all its records anywhere.

**Designs considered; none was built.** A fix must act before the restart.

| Design | Obstacle |
|---|---|
| Store no delta until all shards have theirs | A takedown that has arrived would not be stored. The mirror would serve the removed review, like the [reverted dry run](bug-saved-root-replaces-complete-version.md), or stop answering for buckets that it could update |
| Write the snapshot back at shutdown | Restores removed records to the store, can destroy the last copy of a later delta, and does not cover a crash |
| A RocksDB checkpoint, or an undo log, before the first incomplete commit | Would work, but is not small: a second store on disk, which the quota must count, purges must erase and only repair may read |

**Test.** `RestartedMirrorTest.fullMirrorKeepsItsLastCompleteVersionThroughARestartAfterALongLag` is the expected failure.
