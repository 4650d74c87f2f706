# Deleted data caused an irreversible split

- **Found by** an independent tester of the serving fixes, a model.
- **Symptom.** After the takedown of a large company, a shard with 16 MiB of live data was reported at 30.9 MiB and split at a limit of 24 MiB.
- **Cause.** A range was scanned again only when its files had changed by a sixteenth, and tombstones are small.
- **Fix.** `ShardSplitter` scans the oversized shards again, and requests the split only if it is still due. `ShardRebalancer` had the same
  mistake, and [scans before a removal](overwrites-remove-assigned-shards.md).
- **Cost.** Each automatic split waits for one scan of the oversized shards, on one core of the leader. That was not measured on a large store.
- **Limit.** While no decision depends on it, the reported size includes deleted data until a compaction.
- **Test.** `ShardSizeTest.recordsDeletedSinceTheMeasurementCauseNoSplit` and `recordsDeletedSinceTheMeasurementRemoveNoShard`.
