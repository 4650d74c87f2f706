# A dropped shard did not return after it had shrunk

- **Found by** an independent tester of the mirror fixes, a model.
- **Symptom.** A takedown shrank a dropped shard from 88 MiB to 0.3 MiB. The mirror still lacked it 11 minutes later, at 54% of its quota.
- **Cause.** `QuotaPolicy` kept the size that the shard had when it was dropped.
- **Fix.** The directory has no shard sizes, so a mirror with free space downloads one dropped shard again if its hash has changed. That download displaces no other shard. The interval between retries doubles from 20 minutes to a day.
- **Cost.** A retry of a shard that still does not fit downloads up to the free space in vain, shrinks the disk cache meanwhile, and can cause refused writes. A shard that shrinks after many retries waits up to a day per dropped shard, or until a restart.
- **Tests.** `QuotaPolicyTest.droppedShardReturnsAfterItHasShrunk` and `changedShardThatStillDoesNotFitIsNeverDownloaded`. The retries were later replaced by [the origin's assignment](../disk-quota.md#one-controller).
