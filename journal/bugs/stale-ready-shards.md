# `/v1/shards` listed shards that lacked most of their buckets

- **Found by** an independent tester of mirrors, a model.
- **Symptom.** On a full disk, all 16 shards stayed listed while they lacked up to 71% of their buckets.
- **Cause.** Readiness changed only in a shard's turn at repair, and a pass ended at the first failed write.
- **Fix.** Each maintenance pass compares every ready shard before it writes.
- **Cost.** One more comparison of each shard's hash per pass.
- **Test.** `UnwritableStoreTest.everyShardThatMissesEditsStopsBeingReady`.
