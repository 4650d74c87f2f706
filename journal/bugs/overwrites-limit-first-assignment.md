# Overwritten data kept shards from a new mirror

- **Found by** a model that compared a deleted expected failure with its replacement.
- **Symptom.** After every record had been overwritten once, a new mirror with space for all 16 shards got 9, and the rebalancer added none.
- **Cause.** The first assignment used file sizes. Only a split or the loss of a shard started a scan for the live sizes.
- **Fix.** The rebalancer also scans once an enrolled partial mirror is online, and its next round uses the result. We did not scan during the enrolment, which would time out on a large store.
- **Cost.** One scan per leader process in a network with partial mirrors, and the later rescans. Splits and reassignments wait for it. As after any shrinkage, a mirror gets more shards only if it can hold all, or twice as much.
- **Test.** `ShardSizeTest.overwritesBeforeTheEnrolmentWithholdNoShard`, which also has the deleted test's bound of 1.5 times the live size.
