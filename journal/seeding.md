# The cost of seeding a mirror

## Problem

Filling one shard of 60M records took 450 CPU-seconds. That is as long as its 2.2 GB need on a 40 Mbit/s link, so a one-core mirror had nothing left for lookups.
A profile of 600,000 records showed zstd three times over: in the write-ahead log (about 18% of the CPU time), in flushes (12%) and in compactions (15%, growing with the shard).

## Options

`experiments/seeding/seed_mirror.py`, from the origin over loopback under 300 edits/s, with an 8 GiB quota and a JVM sized for one processor, but not pinned. One run each, on a busy machine.
The compactions that were pending at the end are not counted; they wrote about 1.3 GB more.

| CPU-seconds | Total | Repair steps | Flushes | Compactions | Collector; JIT | Written, GB |
|---|--:|--:|--:|--:|--:|--:|
| **A shard of 2.2 GB on the wire, as released** | 507 | 143 | 44 | 212 | 33; 34 | 21.0 |
| Without the write-ahead log | 426 | 72 | 43 | 211 | 31; 29 | 18.6 |
| And with steps in key order | 331 | 69 | 40 | 140 | 27; 26 | 14.1 |
| A shard of 1.8 GB, without the log | 322 | 59 | 33 | 148 | 25; 26 | 13.3 |
| And with steps in key order | 292 | 61 | 36 | 114 | 26; 27 | 10.6 |

**No log** (`unlogged-fill.patch`). A commit that skips the log is lost in a crash, so a later logged one must not be replayed without it. The engine therefore flushes between the two. A flush for each version's deltas would
multiply the small files of a slow seeding, so deltas skip the log too while large patches arrive. A restore reads recent deltas from killed mirrors, so only a store that opened empty does this, and only until it is first complete.

It was adopted, and reverted when the fault suite ran. A kill loses the write buffer, which holds all of a small store: in `MirrorRepairTest`, a mirror killed halfway fetched all 20.4 MB again, and one
killed just after it had reported its repair complete had an incomplete store. Only the store had been tested with a kill. Skipping the log only once a store exceeds several write buffers,
with a flush before the mirror reports completion, would keep most of the gain. That is not built.

**Steps in key order** save another 10 to 22% (`sequential-steps.patch`). They were not adopted. The patch needs steps of 32 buckets, which would slow a returning mirror on a long link, and one
start per mirror, which an unavailable bucket can block. Neither was measured.

## What stands in the way

One decompression, one hash and one compression of 5.6 GB take about 55 CPU-seconds, at the flushes' measured rate. The rest is mostly compaction: every version's deltas are scattered over the shard, so
each flushed file overlaps all others, and no file moves down a level without being rewritten. Not built:

| Option | Why |
|---|---|
| Copy a holder's table files | Every record must be decompressed and hashed anyway, and RocksDB would parse an untrusted file |
| Ingest one file per step | 5,000 small files, each of which flushes the memtable that its range overlaps |
| LZ4 in the upper levels during the fill | RocksDB's Java binding cannot change the codec per level on an open store; permanently, it raises the daily writes |

At 600,000 records the JVM's start and its compilers take 16 of 55 CPU-seconds, and skipping the log gains about 7.
