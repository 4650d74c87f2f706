# A mirror with a small quota kept an assignment that it could not store

**Found by** the set-up of a restore scenario, which timed out.

**Symptom.** The only mirror, with a quota of 36 MiB, stayed assigned both shards. Its store refused writes at 29 MB, and it never became healthy.

**Cause.** Since [the fix of runaway splits](split-runaway.md), last copies may fill 85% of a quota. A store's reserve for compaction has a fixed part, and was a quarter of this quota.

**Fix.** The limit for last copies is 85% less 16 MiB, and at least the usual 75%.

**Cost.** Below a quota of 160 MiB, last copies get no extra space.

**Test.** `ShardBudgetTest.lastCopiesLeaveASmallQuotaItsSpaceForCompaction`.
