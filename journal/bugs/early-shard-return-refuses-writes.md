# A shard that returned early and did not fit kept a mirror from storing records

- **Found by** an independent tester of the mirror fixes, a model. A regression of the [early return](lowered-quota-leaves-no-shard.md).
- **Symptom.** With 16 shards, a quota of 36 MiB and another file of 10 MiB, the mirror reported `disk_write_failed` for 170 of the 180 s after a reassignment, and still at the end.
- **Cause.** Shards that were dropped before their download count as nearly empty, so all returned. The first drop still deferred the next one by 10 minutes.
- **Fix.** Restoring a shard sets the drop timer to 30 s. A drop defers the next return again, so there is one early attempt per reassignment.
  In two runs, the mirror dropped three shards 91 s after the refusals began, and reported no refusal 29 s later.
- **Still open.** Those 120 s. With the 25 s before the return, the runs had 142 and 145 s, and the tester's script, which allows 100 s, still fails.
  By reading, the drop waits for [two purges](repeated-purges-prevent-shard-drop.md), and the erasure takes 30 s.
- **Rejected.** Shortening the timer at the reassignment itself, because a further shard could then be dropped although none had returned.
- **Tests.** `QuotaPolicyTest.shardThatReturnsEarlyAndDoesNotFitIsDroppedAfterThirtySeconds`, and the expected failure `knownIssuePurgeDoesNotPostponeTheDropOfAShardThatReturnedEarly`.
