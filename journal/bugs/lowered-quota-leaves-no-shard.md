# A quota that was lowered before the first download left a mirror without a shard

- **Found by** a developer, a model, in the set-up of a tester's script. A regression of the origin's [later reassignment](overwrites-remove-assigned-shards.md).
- **Symptom.** A mirror enrolled with the default quota, and first started with 36 MiB for two shards of 17 MB. If its first audit passed over 30 s after its store was full,
  it held no shard until the run ended, over 90 s later. With an earlier audit it had no problem after 60 to 80 s; release 0.5.0 needed 7 s.
- **Cause.** The origin reduces an assignment only once the mirror is online and the shards are measured. The empty store fitted, so `QuotaPolicy` did not wait for that.
  It dropped the unfinished shard, the origin removed the other, and a dropped shard returned only after 10 minutes.
- **Fix.** When the origin removes a held shard, dropped shards return as soon as they fit, and the 30 s timer for a drop restarts. The mirror had its shard 36 s after the reassignment.
- **Rejected.** Waiting for a reassignment during every first download, because a store that other files fill would then refuse writes for 10 minutes.
- **Cost.** A shard that returns early and does not fit causes refused writes until it is [dropped again](early-shard-return-refuses-writes.md).
- **Limit.** Until the origin reassigns, the mirror still downloads a shard that it must then erase, which takes about 30 s.
- **Tests.** `QuotaPolicyTest.droppedShardReturnsOnceTheOriginHasRemovedAnother`, `refusalsBeforeAReassignmentDropNoRemainingShard` and `splitDoesNotShortenTheWaitOfADroppedShard`.
