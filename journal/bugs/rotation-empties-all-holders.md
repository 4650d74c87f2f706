# A key rotation took the last shard from every outgrown mirror at once

**Found by** an independent tester of the operator's tools, a model.

**Symptom.** A shard exceeded its four holders' quota and awaited its split. After `keys rotate`, no shard had a holder for 26 and 33 s.

**Cause.** Mirrors repeat their statement at each key epoch. The origin answered each with a new plan, without the rebalancer's limits on last shards.

**Fix.** A statement that lowers no quota removes no shard, unless audits, and so the rebalancer, are disabled.

**Cost.** None measured. **Test.** `ShardSizeTest.repeatedStatementLeavesAnOutgrownMirrorsShardsToTheRebalancer`.
