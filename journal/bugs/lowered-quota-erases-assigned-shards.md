# A lowered quota erased assigned shards

- **Found by** an independent tester of the quota fixes, a model.
- **Symptom.** After its quota became 70% of its store, the only mirror kept 5 of its 9 assigned shards, in 46% of the quota.
- **Cause.** `QuotaPolicy` selected among the old assignment before the origin had reduced it. The origin selected another subset, and the intersection remained. The 30 s timer for a full store also ran while the unassigned shards were being erased.
- **Fix.** A mirror whose shards alone exceed 85% of the quota at its start drops none until they fit, for at most 10 minutes. The timer does not run during a purge.
- **Cost.** The directory exceeds the new quota, and the mirror stores no records, until the origin has reassigned or the 10 minutes end.
- **Limit.** If the origin needs longer, or other files cause the excess, both still select independently, and the mirror [downloads the difference again](lowered-quota-leaves-no-shard.md).
- **Tests.** `ShardOwnershipTest.loweredQuotaKeepsTheShardThatTheOriginSelects`, `QuotaPolicyTest.assignedShardsStayWhileUnassignedOnesAreErased` and `loweredQuotaDropsShardsOnlyAfterTheReassignmentTimeout`.
