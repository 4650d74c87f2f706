# Compression

## Problem

Volunteers pay for bytes, on the wire and on disk. An uncached page is decompressed from disk and
compressed again for the answer, which is more than half of its CPU time.

## Precompressed values against compression per answer

`experiments/storage/run CompressionComparison`. "Spliced" compresses each value once, when it is written,
and builds the answer's zstd frame by concatenating those blocks. Idle machine; each time is the median of
three runs' medians.

| Reviews | Level 3 | Level 1 | Spliced | Spliced bytes against level 3 |
|---|---|---|---|---|
| 1 | 867 B, 16 µs | 871 B, 12 µs | 872 B, 3 µs | 1.01 |
| 2 | 1,589 B, 26 µs | 1,596 B, 16 µs | 1,712 B, 1 µs | 1.08 |
| 5 | 3,733 B, 58 µs | 3,734 B, 42 µs | 4,317 B, 9 µs | 1.16 |
| 10 | 7,012 B, 110 µs | 7,059 B, 67 µs | 8,514 B, 6 µs | 1.21 |
| 20 | 13,333 B, 207 µs | 13,809 B, 115 µs | 17,049 B, 8 µs | 1.28 |

Splicing removes nearly all of the CPU time and misses the byte target of 1.15 from five reviews up. Popular
companies have full pages, which are compressed once per cache entry and sent many times, so they are where
bytes count most and CPU least. Answers are compressed individually.

Splicing is also unsafe as built. A zstd block may use the frame's initial repeat offsets, which the blocks
before it have changed. All 11,100 generated pages decoded correctly, and a review starting with
`Great!!!!…` decoded to other bytes. zstd-jni has no setting that turns repeat offsets off.

Two smaller gains came out of the same measurements, each measured alone on a busy machine:

- Creating a zstd context took 13 to 15 µs, as long as compressing one review. Contexts are pooled.
- Level 1 is within 1% of level 3 up to 16 KB and a third faster, so short sections use it.

## Faster parameters

`experiments/lookup-cost/CompressionCost.java`, best of seven rounds on a busy machine:

| Parameters | 4 reviews | 20 reviews |
|---|---|---|
| Level 3 | 3,051 B, 45 µs | 13,333 B, 193 µs |
| Level 1 | 3,054 B, 30 µs | 13,809 B, 98 µs |
| ... with a minimum match of 7 | 3,163 B, 25 µs | 14,159 B, 88 µs |
| ... and a table of 256 entries | 3,378 B, 20 µs | 16,306 B, 66 µs |

A node uses level 1 for full pages under [heavy load](mirror-cpu.md#cheaper-misses). The last
two rows were not used, because larger pages also take cache capacity.

## On disk

500,000 records. Disk is against raw values and includes the trie pages, about 0.08. Times are the medians of
three runs for any company's first page, on a busy machine, so only large differences count.

| Value blocks | Disk | Prove, µs |
|---|---|---|
| Uncompressed | 1.10 | 74-96 |
| LZ4, 16 KiB | 0.78 | 82-108 |
| LZ4, 16 KiB, 64 KiB dictionary | 0.67 | 155-222 |
| LZ4HC, 8 KiB, 32 KiB dictionary | 0.61 | 114-182 |
| zstd 3, 16 KiB | 0.57 | 115-138 |
| zstd 1, 16 KiB | 0.57 | 103-134 |
| **zstd 1, 8 KiB** | **0.60** | **85-123** |
| zstd 3, 8 KiB, 32 KiB trained dictionary | 0.51 | 156-205 |

The guess was that a dictionary would allow small blocks and so make reads faster. Every dictionary variant
was slower. Plain LZ4 leaves no room under 0.8 for uncompacted edits. Each row is a change of constants in
`EngineOptions`.

The upper levels first used LZ4, as is usual. Seeding writes in key order, and files could move down
unchanged if it were not for the change of codec. Writing 1M records nearly in order, then 300,000 edits;
three runs, busy machine:

| Upper levels | Seeding, CPU s | Written, GB | CPU per later edit, µs |
|---|---|---|---|
| LZ4 | 49, 53, 57 | 4.5 | 196-210 |
| LZ4 on level 0 only | 43, 44, 50 | 4.0 | 204-218 |
| **zstd** | **41, 42, 48** | **3.7** | 201-213 |

A real mirror confirmed the bytes (27 to 23 GB for one shard) but not the time: 306 and 321 CPU seconds, one
run each under different load.

## A surprise

Profiles showed answers being compressed inside RocksDB's library. zstd-jni looks its functions up in every
library that the class loader has loaded, and RocksDB exports its own zstd. The store now binds zstd-jni
before it loads RocksDB.
