# A mirror's disk writes

## Problem

A full mirror of a small data set wrote 3.9 to 5.7 MB/s at 300 edits/s, or 330 to 490 GB a day. The goals are 100 GB a day for a full mirror
of 60M records, and 15 GB for the store of a mirror with 1/16 of them.

## Method

`experiments/disk-writes/DiskWrites.java` applies a day's edits (0.432 per record) and one purge to an imported store, without pauses. It
counts the bytes that each kind of thread passes to `write`. One run per row. The options were compared at a quarter of a small mirror:
937,500 records, a 2 GiB quota and so 4 MiB write buffers. The old code wrote 23.1 KB per edit there, and 21.9 KB at four times that size.

| Options | Log, B per edit | Flush | Compaction | Total | Purge, MB | Peak disk, MB |
|---|---|---|---|---|---|---|
| Before: 4 level-0 files, base level of 4 buffers, level ratio 10 | 4,660 | 3,926 | 14,546 | 23,133 | 1,142 | 1,136 |
| Leaf logs of 16, alone | 1,830 | 1,335 | 8,600 | 11,767 | 1,611 | 994 |
| And zstd for the write-ahead log; 8, 4, 10 | 1,314 | 1,334 | 6,716 | 9,365 | 1,527 | 991 |
| The same with leaf logs of 32 | 1,235 | 1,253 | 6,559 | 9,048 | 1,620 | 990 |
| Leaf logs of 16; 8, 4, 4 | 1,314 | 1,333 | 4,935 | 7,583 | 1,628 | 1,032 |
| 16, 8, 10 | 1,314 | 1,330 | 4,687 | 7,332 | 1,631 | 1,035 |
| 16, 16, 10 | 1,314 | 1,337 | 4,510 | 7,162 | 1,566 | 1,058 |
| 16, 32, 10 | 1,314 | 1,335 | 6,215 | 8,865 | 1,548 | 1,092 |
| **12, 8, 4 (chosen)** | 1,314 | 1,332 | 4,155 | **6,802** | 1,564 | 1,024 |
| 20, 16, 4 | 1,314 | 1,333 | 3,156 | 5,804 | 1,586 | 1,095 |

Most bytes were trie pages: an edit changes a few hashes, but rewrote every page on its path, and hashes do not compress. A **leaf log**
appends the leaf instead, and a read replays the log. The last row writes least, but a quota reserves level 0 and the base level twice, and
a read of values checks every level-0 file.

## Result

| Busy machine, one run unless noted | Before | After |
|---|---|---|
| 3.75M records, 8 GiB quota: a day's edits; one purge | 35.5 GB; 6.2 GB | 10.5 GB; 7.1 GB |
| The same per day, at each purge interval | 48 GB | 18.3 GB |
| Peak disk; CPU time | 4.5 GB; 428 s | 4.2 GB; 419 s |
| Seeding 937,500 records on one core without a quota: written; time | 3.39 GB; 46 s | 1.55 GB; 49 s |
| Its peak resident memory | 312 MiB | 413 MiB |
| Proving a first page after 0.22 edits per record (`ProofTime.java`, three alternating runs) | 71 to 87 µs | 77 to 86 µs |

The memory is probably that of the write buffers, which may now reach 64 MiB. With an 8 GiB quota they stay at 16 MiB. The proofs are of
uniformly drawn companies; a large company's replay reads more pages, and was not timed separately.

## Erasure

A delete is never logged, so a takedown rewrites its pages at once. An overwritten value of up to 160 bytes stays in its page until the log
is merged. A purge therefore merges every log, and waits for the snapshots that hold the old pages. That makes it 37% larger. It now runs
every 22 hours instead of 12, inside the same deadline of 25.

At first the pages were compacted only after that wait. A mirror holds its last version throughout an origin outage, so a short review that
was taken down earlier stayed on disk for as long. The purge now compacts the pages before the wait too. That second pass was not measured.

## Wrong guesses

- Doubling the log's limit gained only 3%, probably because deletes, 8% of the edits, merge most logs earlier.
- A larger base level is not always better: at 32 buffers, compaction wrote more than at 8.

## Not built

| Option | Why |
|---|---|
| No write-ahead log | Saves 1.3 KB per edit. A killed mirror would lose minutes of edits, which a restore of the origin reads from mirrors |
| Universal compaction | It merges whole sorted runs, so a purge needs the store's size again. The quota relies on small compactions |
| Purging only files with deletions | 2M takedowns a day touch every file |

## The bound for a full mirror

The purge alone rewrites a store of 47 to 56 GB every 22 hours. The log and the flushes add 69 GB a day. That exceeds 100 GB before any
compaction, so the goal needs a store that erases in place.
