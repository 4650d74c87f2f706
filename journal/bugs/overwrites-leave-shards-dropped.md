# Overwrites left shards dropped

- **Found by** an independent tester of the quota fixes, a model.
- **Symptom.** 14 minutes after 70 s of overwrites, mirrors whose live data filled 73% and 58% of their quotas held 13 and 15 of 16 shards. In another run, one refused writes for 8 idle minutes.
- **Cause.** Shard sizes and reserved bytes include overwritten values. Nothing compacted those in a full or idle store, except the purge after a drop, which keeps the values that retained versions still hold.
- **Fix.** The store counts overwritten bytes. At 1/32 of its size, a full mirror requests a purge, which starts once no snapshot holds those values. No shard is dropped while a purge is unfinished, unless shards and other files exceed the whole quota.
- **Cost.** Each such purge rewrites the store, so a mirror that stays at its limit can write 32 bytes per overwritten byte. A necessary drop can wait for a purge, and refused writes are forwarded lookups meanwhile. Each commit sums one counter per changed bucket.
- **Limit.** The count is the length of the replacing values, so deletions request no purge.
- **Tests.** `DiskQuotaTest.overwrittenValuesAreReclaimedOnceNoSnapshotHoldsThem` and `valuesOverwrittenBeforeARestartAreReclaimed`; `QuotaPolicyTest.shardsAreDroppedByTheirSizeAfterThePurge` and `refusedWritesDropAShardOnlyIfTheyOutlastThePurge`.
