# One large shard displaced shards that fit the quota

- **Found by** an independent tester of the serving fixes, a model.
- **Symptom.** With one company of 22 MiB in 27 MiB, mirrors with 50 MiB quotas held 2 to 6 of their 16 assigned shards.
- **Cause.** `QuotaPolicy` divided the quota by the mean size of the shards downloaded so far, and took back one shard in 10 minutes.
- **Fix.** It adds each shard's own stored size, keeps the largest that fit, and takes back all that fit together. In three runs, three mirrors each held all 16. A 0.5.0 mirror still drops them.
- **Cost.** A mirror that is assigned too much finds out only at 85% of its quota, and discards one partial download.
- **Test.** `QuotaPolicyTest.largeShardThatIsDownloadedFirstDisplacesNoOther`. The case that required the extrapolation was replaced by `firstDownloadThatDoesNotFitEndsTheOthersBeforeTheQuotaIsReached`.
- **Second reading** by a model that wrote neither change. `QuotaPolicyTest` at c1ca522e is as strict as before 08a932f2: all ten earlier cases keep their inputs and assertions. The case that 1ef66697 removed required 16 shards of 10 bytes and 7 of 120. `downloadsEndBeforeTheQuotaIsReachedAndNoCompleteShardIsDropped` requires both again. It no longer requires the decision after the first shard, which was the bug, and limits the download to 86% of the quota instead.
