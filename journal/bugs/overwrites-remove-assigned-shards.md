# Overwrites removed shards from a mirror

- **Found by** an independent tester of the serving fixes, a model.
- **Symptom.** Live data filled 40% of the only mirror's quota. After three overwrites of each record, it had 71 of 128 shards.
- **Cause.** `ShardSizes` measured live data only once a shard's files exceeded `max_shard_bytes`. Below that, assignments used file sizes.
- **Fix.** Before `ShardRebalancer` reduces an assignment, it scans that mirror's shards and plans again. A statement that would cost its mirror
  a shard waits for the node's first scan.
- **Cost.** A removal waits for the scan, the first time for that of the whole store, and so does the rest of that plan. From then on the node scans
  changed ranges for up to a tenth of the time. That was not measured on a large store.
- **Limit.** A node that has never scanned gives a new mirror its shards by file size. A statement causes no second scan, so data deleted since the
  last one counts for it until a compaction.
- **Test.** `ShardSizeTest.overwritesRemoveNoShardButNewRecordsDo`.
