# A mirror whose writes exceeded its quota dropped no shard

- **Found by** an independent tester of the mirror fixes, a model.
- **Symptom.** With a quota of 50 MiB, a log of 25 MiB and 27 MiB in 16 shards, a mirror had 9 ready and stayed in `disk_write_failed` and `repairing`.
- **Cause.** The store reserves three times the size of a write, so it refused repairs below both thresholds of `QuotaPolicy`. Until [the fix for skewed shards](skewed-shards-dropped-within-quota.md), extrapolation from the mean shard size had hidden this. That fix's test assumed that the store can reach 86% of the quota.
- **Fix.** After 30 s of writes refused for their size, the mirror drops its smallest unready shards until 3% of the quota is freed or none is left; ready ones only if all are ready. In one run it then held 9 shards, all ready, and reported only `disk_quota`.
- **Cost.** It reports `disk_write_failed` until 30 s after the last refusal, and discards a partial download. It tries pending shards again after 10 minutes if there is space.
- **Tests.** `QuotaPolicyTest.repeatedlyRefusedDownloadIsDroppedWithThePendingOnes` and `refusedWritesDropOneShardIfAllAreUnready`.
