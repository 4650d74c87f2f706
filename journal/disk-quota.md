# Enforcing a mirror's disk quota

## Problem

Release 0.1.0 measured its directory once a second and then dropped shards. Dropping a shard starts a compaction, which needs
more space before it frees any. A mirror near its quota could therefore exceed it.

## Options

| Option | Result |
|---|---|
| Drop shards earlier, from the growth rate (0.1.0) | No bound. It also kept 400 MB free, up to half of a small quota |
| RocksDB's `SstFileManager` with a space limit | Not built. It ignores the write-ahead log and checks a flush after writing it. It reserves a compaction's input size, so a full store would refuse the compaction that erases a shard |
| Reserve space before each commit | Chosen |

`SpaceReservations` admits a commit if these fit in the quota: all files, three copies of the commit, two of the memtables, level 0
with the base level, and 16 table files per background job. The last term follows from how RocksDB limits compactions; the file
system does not enforce it. Table files are 1/512 of a quota below 8 GiB, which keeps that term at 6%. `DiskQuotaTest` once
measured 1.8% above the quota on a busy machine. We suspect compaction inputs that awaited deletion, and now reserve one
more job's share, 9% in all. The cause is not confirmed.

Clearing buckets and directory changes are never refused. Otherwise a mirror above its quota could neither learn its shards nor
drop one.

## Measurements

One mirror of each release, with a 500 MB quota and all 16 shards assigned, followed one origin node while `finchpost write` added
records. A script summed the files every 20 ms or more. One run each, on a busy machine. Both mirrors gave the same 200 answers.

| Case | Peak, 0.1.0 | Peak, reservations |
|---|---|---|
| 700,000 records | 360 MB, ending with 4 shards | 436 MB, ending with 7 |
| 200,000 records, and 400 MB of other files | **592 MB** | 467 MB |

The first case was expected to break 0.1.0, and did not: its large fixed reserve protects a small quota.

## Cost

In the second case the mirror dropped only one shard a minute, and after four minutes 2 of its 12 remaining shards were ready. It
forwarded the others, and logged each refused write. The effect of smaller table files on a mirror's CPU time was not measured.
