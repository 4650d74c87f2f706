# Storage engine

## Problem

A small mirror holds 5 GB of values with 4 GiB of memory and must use at most 0.8 times their size on
disk. An origin node holds 80 GB. Edits land on random buckets.

## RocksDB against LMDB

`experiments/storage/run EngineComparison DIR 1500000` runs the same keys, pages and prover on both.
LMDB has no block compression, so it gets one zstd frame per value; it is loaded in key order, its best
case. Idle machine; minimum, median and maximum of nine alternating rounds.

| | RocksDB | LMDB |
|---|---|---|
| Disk against raw values | **0.60** | 0.86 |
| First page, files cached, µs | 98 / 109 / 117 | **40 / 43 / 50** |
| First page, files evicted, µs | 327 / 351 / 423 | 357 / 389 / 440 |
| The same, p99, µs | 701 / 761 / 959 | 937 / 1,011 / 1,202 |
| Read from disk per evicted lookup | 19 KB | 17 KB |
| Synced commits of 300 edits, edits/s | **50,200 / 63,700 / 68,800** | 11,200 / 12,500 / 13,600 |
| Written per edit | 7 to 9 KB | 34 KB |

"Evicted" drops the files from the page cache before the round, which stands in for data far larger than
memory. A later run on machines with 4 GiB agreed with it for reads, and widened the gap in writes from
5 to 9 times (`docs/performance/storage.md`). The write rounds are too short for RocksDB's deeper compactions.
A real origin node at 60M records wrote 49 KB per edit over 15 minutes, its Raft log included.

LMDB is 2.5 times faster while the data is cached, and no faster once it is not. It misses the disk target
before its first edit, because entries of 900 bytes and 5 KB pack badly into 4 KiB pages. It also has no
checksums, leaves deleted bytes in free pages, and never shrinks its file. At 134 lookups/s, RocksDB's
extra 66 µs is 1% of a core. RocksDB stays.

[disk-writes.md](disk-writes.md) attributes and cuts a mirror's writes.

## Reading a page

The first guess was that decompression dominated an uncached full page. With compression off it still took
about 200 µs, and the profile showed 20 point reads, each walking the two-level index. One iterator seek
replaced them, with a prefix filter on the partition so that it skips levels without that company.

| Change | Any first page, µs | Full page, µs | Machine |
|---|---|---|---|
| Seek for point reads, alone, no compression | within noise | 197-221 to 131-152 | busy, 3 alternating runs |
| Seek for point reads, alone, zstd | within noise | 300-316 to 220-256 | busy, 3 alternating runs |
| Seek, and 8 KiB blocks at level 1 for 16 KiB at level 3 | 113-121 to 101-106 | 252-268 to 207-222 | idle, 3 alternating runs |

## Failures

- **Overwriting a corrupt bucket does not cure it.** The damaged block stays in its file, and the first
  compaction that reads it stops all writes. Recovery therefore drops the file, and files are only 16 MiB.
  RocksDB cannot drop a level-0 file, so damage there costs the whole store.
- **A write error is permanent** until the database is reopened. A fault run found a mirror that never
  wrote again after a file size limit was lifted. A transaction now reopens the store after a failed commit.
  On a full tmpfs, writes resumed within 3 s of space returning.
- **A flipped bit in `CURRENT`** is reported as an I/O error, not as corruption, so a mirror kept its
  unusable store. A test now deletes and damages every file in turn.
- **Purges were first driven by commits,** to save a timer. A mirror whose shards are not edited commits
  nothing, so a takedown that was the last edit would have stayed on disk.
- **Resident memory was 591 MiB** on the first full-size mirror. Only 230 MiB was outside the heap; the
  heap had grown to its 352 MiB limit around 70 MB of live objects. `-Xmx256m -Xmn32m` gave 491 MiB at the
  same throughput.

## A full-size mirror without 80 GB

An import of every company's score and of one shard's reviews, with 20 bucket bits, gives a mirror the same top tree and shard as the full
data. It takes a minute and 3.9 GB. Busy machine, one run each, at 300 edits/s:

| Mirror | Seeding, s | Peak resident memory, MiB | Peak disk against raw values |
|---|---|---|---|
| 0.2.0, reduced import | 397 | 508 | At least 0.85 |
| 0.3.0 in progress, reduced import, stopped before seeding ended | | 492 | |
| The same with `MALLOC_ARENA_MAX=1` (rejected) | | 493 | |
| 0.3.0, all 60M records | 584 | 504 | 0.74 |
| The same store, restarted with the package's AOT cache | | 520 | |

The heap always reaches its 256 MiB, and malloc has about 80 MiB in use. The AOT cache's 58 MiB count as anonymous memory, probably because
the JVM relocates it; we have not tried to prevent that. Both seedings wrote 27 GB. The second was slower on a busier machine, and the two
were not alternated, so a regression is not ruled out.
