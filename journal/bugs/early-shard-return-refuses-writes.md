# A shard that returned early and did not fit kept a mirror from storing records

- **Found by** an independent tester of the mirror fixes, a model. A regression of the [early return](lowered-quota-leaves-no-shard.md).
- **Symptom.** With 16 shards, a quota of 36 MiB and another file of 10 MiB, the mirror reported `disk_write_failed` for 170 of the 180 s after a reassignment, and still at the end.
- **Cause.** Shards that were dropped before their download count as nearly empty, so all returned. The first drop still deferred the next one by 10 minutes.
- **Fix.** Restoring a shard sets the drop timer to 30 s. A drop defers the next return again, so there is one early attempt per reassignment.
  In two runs, the mirror dropped three shards 91 s after the refusals began, and reported no refusal 29 s later.
- **Later.** That left 120 s of refusals. A mirror now takes no shard back by itself, and the origin knows each shard's whole size: [one controller](../disk-quota.md#one-controller).
- **Tests.** `QuotaPolicyTest.selectionOfTheOriginThatDoesNotFitIsDroppedAfterThirtySeconds` and `shardThatIsLargerThanItsPartialDownloadDoesNotReturn`.
