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

## Memory, quota, purges and faults, at `7a349fac`

| Use | Bound |
|---|---|
| Block cache, including indexes and filters | 32 MiB per process |
| Write buffers | Flushed at 64 MiB on a mirror, 128 MiB on an origin node, or 512 MiB per process |
| Top tree, on the heap | 47 bytes per bucket up to 2^20 buckets, and at most 5.3 beyond; about 1 KB per changed bucket of each retained version, within 30% of the heap |
| Open transaction, on the heap | Its values and the pages that it touches |
| File descriptors | 8, plus one per table file of about 16 MiB, up to 4,096 |

With a `DiskQuota`, a commit of data records fails before it writes unless the quota has space for it and for every flush and
compaction that can follow, and a compaction starts only if a copy of its input fits beside all existing files. The exception is the
erasure of a dropped shard, whose input can exceed the free space: it runs alone, 16 files at a time, once no snapshot holds the shard.
Clearing buckets and changing the directory tree always succeed. Write buffers and
table files are at most 1/512 of the quota.

### Large top trees

Above 2^20 buckets, a leaf of the top tree has 128 bucket hashes: an immutable **block** of 4 KiB, and on the heap a **patch** of up to 16
that have changed since. The 17th change writes a new block. A mirror keeps its blocks in `top-tree-blocks`, a memory-mapped scratch file
that it rebuilds at each start; an origin node keeps them on the heap. At 2^23 buckets that is 256 MiB of blocks and at most 42 MiB of patches and nodes.
A proof recomputes 120 hashes instead of 4. A block that the disk refuses stays on the heap.

### When deleted bytes leave the disk

A deleted or overwritten record is unreadable from the next version on. Its bytes leave a running node's
store **within 25 hours**. A purge rewrites all files, a few at a time: every 12 hours on an origin node, and every 22 on a mirror, whose
disk must therefore finish it in 3 hours (10 MB/s for a full mirror). A record that a
retained version still holds then is dropped by RocksDB when that version expires, and at the latest by
the next purge. A mirror's purge merges its leaf logs, and compacts the pages again once the versions from before that have expired. An origin
outage therefore delays the erasure of overwritten, but not deleted, values of up to 160 bytes. A node that was stopped during a purge, or past its purge time, purges when it starts. Dropping at least
1/32 of the store, such as a shard, starts a purge at once; with a quota, as soon as no retained version holds it.
A mirror whose quota is full also purges if 1/32 of the store was overwritten, or the store was reopened, since the last such purge.

A record in the directory tree (partition `purge`, key `version`) requests a purge through that version. It
starts once no retained version is older. The store records the version that each purge covered: that of its oldest open snapshot.

| Fault | Effect | Recovery |
|---|---|---|
| Torn or lost log tail | The latest unsynced commits are missing | The origin replays its log; a mirror repairs |
| Write error, full disk | `StoreException` | The next transaction reopens the store, at most every 3 s. An origin node exits instead |
| Damaged page or value file | `StoreCorruptionException` | `discardCorruptData` drops the file and empties the buckets in its key range |
| Damaged metadata file, or a file not yet compacted | `StoreCorruptionException` | `discardCorruptData` empties the store |
| Damaged manifest, missing file | `StoreCorruptionException` on opening | `destroy` |

A mirror takes these steps by itself, and repairs what was emptied. Most files cover about 28 MB of
values or 200 MB of records' pages; a file of bucket hashes or of recent edits can cover whole shards.

## Measurements of releases 0.1.0 to 0.5.0

These had a virtual machine with 32 AMD EPYC cores. "Busy" means a load average of 30 to 120, where the same code took up to 1.5 times as long.

### Growth with the data

```sh
finchpost bench store --directory DIR --records N --lookups 1 --commits 1        # imports
taskset -c 0 finchpost bench store --directory DIR --records N --lookups 10000 --commits 300
```

Busy, one run each, `-Xmx2g`, with release 0.1.0, whose disk format is the same. Every proof is verified and
compared with the generator. Companies are drawn uniformly, and no section cache is involved.

| Records | 0.6M | 5M | 6M | 60M |
|---|---|---|---|---|
| Import on 10 cores, s | 14 | 64 | 82 | 661 |
| Import, peak resident memory, GiB | 2.2 | 2.2 | 2.2 | 2.3 |
| Import, peak disk, GB | 0.48 | 4.05 | 4.86 | 48.3 |
| Store, GB | 0.47 | 3.95 | 4.74 | 47.4 |
| Open on one core, s | 1.5 | 2.1 | 2.1 | 3.6 |
| Prove an absence, µs | 18 | 27 | 24 | 53 |
| Prove a score, µs | 16 | 27 | 25 | 45 |
| Prove any company's first page (3.8 KB compressed), µs | 119 | 145 | 129 | 204 |
| Prove a full page at any depth (14.3 KB), µs | 309 | 348 | 261 | 456 |
| Edits/s on one core, 300 per commit | 7,200 | 5,300 | 5,900 | 4,500 |

The edit runs are 90,000 edits long, too short to include the compaction of a large store's last level.

Idle, 0.6M records, one core, minimum to maximum of three runs:

| Lookup | Prove, µs | Encode and compress, µs |
|---|---|---|
| Absence | 14 to 18 | 1.4 to 1.7 |
| Score | 11 to 13 | 1.2 to 1.3 |
| Any company's first page | 101 to 106 | 60 to 63 |
| Full page | 207 to 222 | 228 to 232 |

For a full page of 29 KB, decompressing (about 35 µs), hashing (20 µs) and compressing (200 µs) once each
put the lower bound at 255 µs, against 440 µs measured. Most of the rest is RocksDB's block handling.

### RocksDB against LMDB, with data larger than memory

`experiments/storage/run EngineComparison DIR 9000000` ran on three virtual machines of one core and 4 GiB.
Minimum, median and maximum of their nine alternating rounds; the machines' speeds differ by a factor of 2.

| | RocksDB | LMDB |
|---|---|---|
| Files; against raw values | 7.4 GB; 0.60x | 10.2 GB; 0.86x |
| Prove any company's first page, µs | 201 / 309 / 459 | 288 / 331 / 585 |
| The same, p99, µs | 560 / 1,230 / 1,834 | 848 / 1,063 / 2,148 |
| Synced commits of 300 edits, edits/s | 23,400 / 29,700 / 40,800 | 2,300 / 3,100 / 4,000 |

LMDB reads faster only while the data is cached ([journal](storage-engine.md)).

### One origin node and a small mirror at 60M records

```sh
records=(--records 60000000)
finchpost cluster up --directory DIR --detach --tls --origins 1 --mirrors 1 --mirror-coverage 0.0625 \
  --import <(finchpost generate "${records[@]}")
finchpost cluster kill --directory DIR mirror-0     # then set disk_quota_bytes to 8589934592 in DIR/mirror-0/mirror.json
finchpost load write --config DIR/admin.json "${records[@]}" --rate 300 --warmup 0 --duration 980 --output writes &
taskset -c 0 finchpost cluster start --directory DIR --wipe mirror-0      # wait until its shard is ready
finchpost bench shard --directory DIR "${records[@]}" --duration 30 mirror-0
finchpost load read --config DIR/client.json "${records[@]}" --rate 134 --warmup 5 --duration 35 --output reads
wait; finchpost load report reads writes
finchpost cluster kill --directory DIR mirror-0
finchpost bench write --cluster DIR "${records[@]}" --runs 1 --edits 1200000 --latency-seconds 0 --load 64x1000x1 --etcd-load
```

Busy; TLS on loopback without delays or uplink caps. The mirror had one core and an 8 GiB quota. Its memory was measured, not limited,
so the page cache could hold all its files, which take 3.8 to 4.1 GB. They would not all fit in a small mirror's 4 GiB.

| Figure | Measured |
|---|---|
| Verified first pages of its own shard, three runs: 92, 79 and 65% uncached | 1,490, 1,860 and 2,960 lookups/s of 4.5 KB; root under 3 s old after each |
| 134 reference lookups/s, other shards forwarded to the origin | 4,718 lookups, none failed or wrong; p99 48 ms |
| 300 edits/s for 16 minutes | All 294,000 acknowledged; p99 **2.04 s** during seeding, when builds shared the origin's cores, and 1.21 s from the reference lookups on |
| Origin node during those loads | 1.8 GiB resident with a 4 GiB heap limit |
| Mirror killed and restarted from the package | Shard ready after 20 s |
| Highest edit rate of the one origin node, which shares 6 cores with the writers; one run of 100 s | 9,200 edits/s; 376 µs of CPU and 8.1 KB written per edit |

The edit rate includes the retries of about a fifth of the requests. The store grew by over 3 GB in that run, so compaction had not reached a steady state.

Not measured: a purge of the origin's 47 GB, and disk use after days of edits.
