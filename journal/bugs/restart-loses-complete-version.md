# A restart after a long lag lost a full mirror's last complete version

**Found by** an independent tester of the mirror fixes, a model.

**Symptom.** For 40 s, the only full mirror got manifests, and the deltas of some shards, from a partial mirror. The origin was lost, and both mirrors restarted.
`restore` then advised the backup's version 38, before a takedown in 39. Without the restart it advised 45.

**Cause.** Once its lag has expired, a full mirror stores the changes that it has. The records that they replace remained only in a RocksDB snapshot, which ends with the process.

**Fix.** An [undo log](../../docs/design/repair.md#the-undo-log) has the version's manifest and the replaced records, from the first incomplete commit until the store is complete again.
After a restart, repair requests read a bucket with its entries undone in memory. That view never joins the snapshots, which are all that lookups read.
With separate processes and a 45 s lag, `restore` advised the backup's version 50 before the fix. With it, `restore` recovered the last complete version, with the takedown, in both runs; the file had 30 kB and 28 kB.

| Rejected design | Obstacle |
|---|---|
| Store no delta until all shards have theirs | A takedown that has arrived would not be stored, like in the [reverted dry run](saved-root-replaces-complete-version.md) |
| Write the snapshot back at shutdown | Restores removed records to the store, and does not cover a crash |
| A RocksDB checkpoint | Its hard links keep the input of every compaction, which the quota expects to be freed |
| Undo entries inside the store | Their erasure would need a further purge |

**Still open.** By reading: the version is lost as before if the log reaches one of its documented limits, after a power loss that drops its last entries, or if
the mirror restarts while complete and then follows a peer that is 32 or more versions ahead. A partial mirror [has no undo log](restarted-mirror-has-no-restorable-version.md).

**Cost.** A new file of up to 64 MiB, which release 0.5.0 would never delete. While it exists, also during a full mirror's repair after a gap, each mutation costs one more read and write,
and each bucket 4 bytes of heap. Not measured.

**Tests.** `UndoLogTest`, and in `RestartedMirrorTest`: `fullMirrorKeepsItsLastCompleteVersionThroughARestartAfterALongLag` and the three tests that name the undo log.
