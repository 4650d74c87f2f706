# Overwritten data caused irreversible splits

- **Found by** a developer, a model, with `bench growth --records 20000 --duration 180`.
- **Symptom.** 2 shards became 64, where 8 or 16 were expected.
- **Cause.** A shard's size was that of its files. They keep each overwritten page until a compaction, and for as long as a snapshot holds it.
- **Fix.** Once a shard's files exceed the limit, `ShardSizes` scans the live entries and compresses the values as a table file would. Splits and
  assignments use that size. A range is scanned again when its files have changed by a sixteenth.
- **Failed attempt.** The first scan was throttled like the later ones. On an overloaded host, one run then split over a minute late, and
  another not at all; 20% of that run's lookups succeeded, for a reason that was not examined.
- **Result.** One run of the final code ended with 8 shards, at least 8 copies of each, no empty mirror and no wrong answer. With all nodes on four cores, at a
  host load of 79, 97.1% of the lookups succeeded and the origin answered 53%.
- **Cost.** From the first oversized shard until it restarts, each origin node reads its store once, and then scans for up to a tenth of the time.
  That was not measured on a large store.
- **Limit.** Growth is noticed only at a flush, up to 128 MiB late.
- **Test.** `ShardSizeTest.overwritesCauseNoSplitButNewRecordsDo` and `LiveSizeTest`.
