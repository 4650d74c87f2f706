# A burst's first log compaction purged nothing

**Found by** reading the code; a test then showed it.

**Symptom.** It got the position 0, or that of an earlier burst, so the log was kept for one more compaction interval.

**Cause.** During a burst, `VersionCommitter` returns the previous call's durable position, but did not remember those of calls outside a burst.

**Fix.** It remembers every one.

**Cost.** None.

**Test.** `OriginStateMachineTest.firstCompactionOfABurstGetsThePreviousDurablePosition`.
