# Shard splits ran away and left shards without a holder

- **Found by** `bench growth`; an independent tester of mirrors, a model, found the cause.
- **Symptom.** With one company of 26 MiB in 40 MiB, 2 shards became 128 within 30 s, and 126 had no holder.
- **Cause.** One sample above the limit started a split, even if no split could shrink that shard. The planner counted every shard at the size of the
  largest, and removed last copies.
- **Fix.** A split needs half of `max_shard_bytes` outside the shard's largest indivisible range, at three consecutive checks. The planner uses each
  shard's own size, exchanges several small shards for a large one, keeps last copies up to 85% of a quota, and empties a mirror only after a split
  had time to happen.
- **Cost.** A split starts two audit intervals later, and each check estimates 128 ranges.
- **Test.** `SplitPolicyTest.companyAboveTheLimitCausesNoSplitThatCannotShrinkItsShard`, and the cases for skewed sizes and last copies in
  `ShardBudgetTest`.
- **Remainder.** [Overwritten data](overwritten-data-causes-splits.md) still caused splits.
