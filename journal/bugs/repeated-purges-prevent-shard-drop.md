# Repeated purges prevented a shard drop

- **Found by** an independent tester of the quota fixes, a model. A regression of 19e249e5.
- **Symptom.** Under 8 overwrites per second, a full mirror refused writes for 400 s, kept the shard that did not fit, and did not confirm a requested purge.
- **Cause.** Every unfinished purge postponed drops, and the repair after each purge requested the next.
- **Fix.** After two purges, `QuotaPolicy` postpones drops only while the owned shards are unchanged, or no write was refused for 30 s. The count restarts after a drop, or after 10 minutes in which no refused write awaited a purge.
- **Rejected.** A timeout, because a purge's duration grows with the store. A limit for unchanged shards too, because after a burst a mirror at 73% of its quota needed over 5 minutes of purges and repair, and then held every shard.
- **Failed attempt.** With a limit of three purges, the mirror recovered after about 240 s, against 180 s with two. With a limit that also applied without refusals, it later dropped one more shard.
- **Cost.** A necessary drop still waits for two purges. If writes continue after a burst whose repair needs more, the mirror can drop shards whose live data fits.
- **Later.** Only purges that leave no fewer buckets to repair now count, which removes that cost: [one controller](../disk-quota.md#one-controller).
- **Tests.** `QuotaPolicyTest.purgesThatDoNotAdvanceTheRepairStopPostponingADrop`, `burstWhoseRepairAdvancesWithEachPurgeDropsNoShard` and the `purgeLimitRestarts` cases.
