# A large shard got no holder in a small network

- **Found by** a model, by reading the planner; a unit test confirmed it.
- **Symptom.** A shard of 70% of a quota stayed unassigned while every mirror held all 15 small ones.
- **Cause.** The second or third copies that it would displace outweighed its first copy together.
- **Fix.** A shard without a holder may displace any shards that have another.
- **Cost.** Those lose a copy.
- **Test.** `ShardBudgetTest.firstCopyOfALargeShardOutweighsAnyNumberOfFurtherCopies`.
