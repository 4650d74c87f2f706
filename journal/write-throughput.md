# Write throughput

## Problem

Release 0.1.0 wrote half as many edits per second as etcd, and the target is twice as many: about 160,000. A leader used 160 µs of CPU per
edit. A quarter of that was lookups of transaction ids, with 31 threads mostly waiting on locks. Two thirds of the apply thread went into
committing each 16 MiB version. That size is part of the log format, so larger versions would have made old and new nodes sign different roots.

## Roofline

Three nodes and the load generator share 32 cores and a disk that writes 1.05 GB/s (four direct `dd` streams).

| Per edit, all nodes | Budget at 160,000/s | Estimated floor | Release 0.2.0 |
|---|---|---|---|
| Disk | 6.5 KB | 4.7 KB: three copies of 981 B of log, 430 B of compressed value, a leaf and an outcome | 10.9 KB |
| CPU | 200 µs | 70 µs: mostly compressing each value twice per node, for the feed and for the store | 204 µs |

So bytes bind first. etcd writes 6.5 KB, and could itself only just reach 160,000/s on this disk.

## Options

| Option | Verdict |
|---|---|
| Concurrent batches per shard, or ingested table files, with a commit marker | Not built: a new recovery protocol, and no fewer pages |
| Readable snapshots over unwritten changes | Not built: the 32 retained versions would pin gigabytes of heap |
| Several versions in one atomic batch, written in the background without RocksDB's log | **Built.** Atomicity stays RocksDB's. Intermediate versions get no snapshot, so their roots are not released |
| Never using RocksDB's log | Not built: at 300 edits/s, each sync would flush tiny files |
| Compressed log entries | Not built: about 1.8 KB less per edit, but 0.1.0 nodes could not apply them |

## Measurements

The state machine alone, in one process with 6 processors, 3M edits, on a busy machine; one run each. Both sign the same manifest.

| | Edits/s | CPU per edit, µs | Of that, apply thread | Store writes per edit |
|---|---|---|---|---|
| 0.1.0 | 32,800 | 101 | 22.8 | 6.2 KB |
| Shared background commits, blob files, ids ruled out by seeks | 101,000 | 42 | 5.8 | 0.5 to 0.8 KB, flushes in progress excluded |

Those three changes were measured only together. One seek rules out a request's ids because `WriteClient` gives them a common prefix.
Random ids still cost one read each.

Three nodes, idle machine:

| State | Edits in the run | Edits/s | Nodes' CPU, µs | Disk, KB |
|---|---|---|---|---|
| 0.1.0, 48 writers, alternating with the last row | 1.2M | 36,000, 37,400, 39,600 | | |
| Background commits, cheaper validation, 128 writers, 8 GiB heap | 6M | 79,200 | 234 | 10.7 |
| With a 12 GiB heap, huge pages and 16 malloc arenas | 6M | 88,200 | 185 | 10.9 |
| The same, short run | 1.5M | 101,400 | 162 | 8.1 |
| The same, LZ4 for zstd in blob files (rejected) | 6M | 84,200 | 159 | 11.3 |
| LZ4, the parallel collector and 12 processors (rejected) | 6M | 74,300 | 160 | 12.2 |
| zstd, 64 KB log preallocation, 16 entries in flight, commits up to 1 GiB; followers' backlog counted | 9M | 65,000, 71,000, 66,400 | 192 | 10.9 |

The last row is longer and stricter than the third, so **its three changes have no demonstrated gain**, and may have a cost. We expected
6 KB and 130,000 edits/s from them, having blamed the zeros with which Ratis preallocates its log. The rate falls with the length of the
run, and the first table's run was too short to show it. In one slow run of about 2.7M edits, a node wrote roughly 1.2 KB of log, 1.1 KB
of flushes and 0.6 KB of compactions per edit; trie pages were over half of each flush.

zstd level 1 for deltas took 5.4 µs per edit instead of 8.1, but costs every mirror 18% more bytes. Level 3 stays.

Mirrors share the batch code. `bench store` with one processor, a 256 MiB heap and 150,000 edits, three alternating runs on a busy machine:

| | CPU per edit, µs | Peak resident memory, MiB | Written, MiB |
|---|---|---|---|
| Before | 242 to 254 | 398 to 419 | 1,617 to 1,651 |
| After | 225 to 253 | 212 to 217 | 1,613 to 1,654 |

We did not look for the cause of the lower memory.

## Faults found on the way

- **A node hung instead of exiting.** Under `chaos --bursts`, a node with failing writes stayed alive and silent. We reproduced it by
  halting the JVM during a failing flush: RocksDB's thread called our Java logger, which blocks forever after a halt, and the exit waited
  for that thread. RocksDB no longer logs; the next write reports the error.
- **Restarted mirrors could not answer for 12 s** after the origin lost power while they were repairing. The first version of a burst had
  waited up to 2 s for its snapshot, which repair needs. It now commits at once, and the schedule passes, but the cause is not proven.
- **The crash tests passed without their guards,** because a small flush finished before the process halted. They now stop RocksDB's
  threads, and fail if a sync or a logged commit does not wait for the flush.
- **`multiGetAsList` returns null for a failed read,** as for an absent key. A damaged outcome would have let a transaction apply twice.
- **96 writers collapsed the rate.** Their bodies exceeded the 64 MiB quota, so uploads were shed part of the way through and repeated. The
  quota now grows with the heap. Writers beyond it still caused this in 0.2.0; see below.

## Release 0.3.0: halving the bytes

We recorded the final size of every file that one node created during 7M edits, and each thread's writes and CPU time (5 cores, busy
machine, one run each). Each change affects its own row, which is how its gain is separated.

| Bytes per edit on one node | 0.2.0 | After | Change |
|---|---|---|---|
| Raft log files | 979 | 445 | Entries of 64 KiB or more are compressed, for about 9 µs on the receiving node |
| The same, as the kernel counts writes | 1,342 | 569 | |
| RocksDB's write-ahead log | 2 | 1 | Already bypassed in a burst |
| Flushes: 530 of values, the rest mostly pages | 1,190 | 1,353 | None. The second run was slower, so fewer edits shared a page |
| Compactions | 830 | 404 | Level 0 grows to 32 files or 2 GiB |

We had believed that a burst compacts every 12 flushes. But level 0 is also compacted when it reaches the base level's size, 512 MiB or about 8
flushes. Snapshots retain the pages of up to 7, so such a compaction could drop little.

Old nodes cannot apply a compressed entry. A node therefore sends each member a probe, which a new release echoes and an old one answers
with its clock, and compresses only when all have echoed it. With one of three real nodes on 0.2.0, 20,000 edits added 19 MB of log; after its
upgrade, 9 MB.

CPU on that node in 0.2.0, of 66 µs per edit: deltas' compression 14%, blob compression 14%, tries and outcomes 18%, compaction 9%, JSON and validation 8%,
the write batch 8%, GC 7%. The serial part of the apply thread is only 3%.

Three nodes, idle machine, 9M edits, alternating, with the same JVM options:

| | Edits/s | Nodes' CPU, µs | Disk, KB |
|---|---|---|---|
| 0.2.0 | 80,700, 67,900, 68,900 | 188, 194, 190 | 10.4, 11.6, 10.7 |
| 0.3.0 | 110,200, 114,500, 107,900 | 179, 181, 179 | 5.5, 5.5, 5.6 |

That includes four CPU changes whose **own gains were below the noise of the busy machine**: zstd level 1 for blobs, one SHA-256 digest
per thread, encoding each delta once, and compressing deltas outside the common pool. Together they pay for the log's compression and little more.

| Not adopted | Why |
|---|---|
| Reusing the log's compressed blocks as the feed's deltas, to save 27 µs | Mirrors accept one zstd frame, and independently compressed blocks cannot be concatenated in one: each assumes the initial repeat offsets. It needs a new payload format, and is the largest step left |
| Compressing a delta only when a mirror requests it | It would speed up only the benchmark, which has no mirrors |
| LZ4 for blobs (one option in `EngineOptions`) | Single runs of 6M edits: 103,100/s and 5.0 KB with zstd; 123,800/s and 5.6 KB with LZ4; 141,800/s with LZ4 and 8 common-pool threads. The first run also paid for a new machine's page faults, so we discounted it, and kept the smaller files. The final runs suggest that this was a wrong guess; it needs alternating runs |
| Flushing once per several commits | The retained snapshots would keep almost every overwritten page |
| Smaller pages | More reads per lookup |

### Writers beyond the body quota

One node, 2 GiB heap, 1.2M edits in 1 MB requests, 5 cores of a busy machine, one run each.

| | 40 writers | 600 writers |
|---|---|---|
| 0.2.0 | 29,100/s | Unfinished after 70 s, with 52,600 refusals and about 150 reconnections. In another run a writer failed after retrying for 60 s |
| After | 28,600/s | 24,500/s, with 13,700 refusals and no reconnection |

There were three causes. With the first two fixed, 600 writers finished, but still lost about three connections a second.

1. New uploads competed with those in progress for each chunk of the quota. They are now refused earlier.
2. The client ignored `Retry-After`, and sent its megabyte again every 150 ms.
3. Netty answered each frame in flight for a refused upload with another reset, reached its own reset limit, and closed the connection,
   with all the admitted writes on it.

### `finchpost write`

100,000 lines took 23.7, 24.7 and 24.8 s, and take 19.8, 16.8 and 19.8 s (alternating, 6 cores shared with three nodes). To keep the order,
the command waits for each 6 MB request, and each waited for a timed seal. Sealing a lone bulk request at once gave 22.7 and 18.1 s by
itself; the rest is from parsing the next batch meanwhile. The command itself still needs 10 s of CPU, and these versions are too small for a burst.

The first version of that seal carried the proposer's manifest hash, like a timed one. A review found that a diverged follower would then
have stopped every healthy node.

## After 0.3.0: compressing once, and a shorter serial stage

Twice etcd's rate needs about 115 µs of CPU per edit instead of 179, and at most 6 µs on any single thread. **These changes reduce CPU time,
but the runs below do not show that they reach the target:** in every 32-core run the host withheld a large share of the processor time.

### Each change

One node and the load generator on 6 cores of a busy machine, 3M edits, one CPU profile per stage. Each change affects its own
frames, which is how its gain is separated. In the later profiles the generator's unchanged code was up to 30% slower.

| Change | Before, µs per edit | After | Paid on |
|---|---|---|---|
| Deltas joined from the log's fragments | 11.2 | 0.6 | Every node |
| Log entries at zstd level 1 with a larger hash table | 12.0 | About 8, in the test below | The receiving node |
| The commit's batch merged from sorted parts, instead of a concurrent map and a full sort | 4.0 | Under 1 | Every node |
| One native write buffer per burst | 2.7 | 1.5 | Every node |
| Buckets hashed directly after their edits; one object per branch, children decoded singly | 7.5 | 7.0 | Every node |
| Serial part of the apply thread: mutations grouped by a sort, outcomes stored beside the tree | 3.3 | 2.6 | Every node |
| Ids looked up once per entry, ahead of the apply thread | 3.2 | 2.3, plus the filter | Every node |

Three nodes and the generator on the same 6 cores, 2M edits, with 1 to 23% CPU steal. Only these three runs of an alternating series finished.

| | Edits/s | Nodes' CPU, µs | Disk, KB |
|---|---|---|---|
| After | 28,800 | 178 | 5.5 |
| 0.3.0 | 17,700 | 305 | 7.7 |
| After, with another benchmark on the cores | 27,600 | 183 | 6.0 |

That overstates the gain on a large machine. Pages cost the same per commit at any rate, and 0.3.0 was barely fast enough to stay in a burst.

A mirror's commits of 300 edits gained nothing: 184 µs per edit before and 187 after, in one `bench store` run each.

### Joining zstd blocks

We had rejected this because a frame's first block assumes the initial repeat offsets. zstd's multithreaded mode has the same problem, and
solves it: every job but the first starts without them. With no overlap, and one byte as the first job, the second job is a fragment that can
follow any other. So no payload format changes. A 0.3.0 mirror applied 250 MB of such deltas without a repair.

| Compression of one shard's mutations | µs per edit | Bytes per edit |
|---|---|---|
| A whole version, level 3, as outside a burst | 8.6 to 10.4 | 343 |
| One entry, level 3, as an ordinary frame | 7.9 to 8.9 | 397 |
| One entry, level 3, as a job | 19.3 to 20.4 | 393 |
| One entry, level 1, as a job | 8.5 to 10.2 | 425 |
| The same with hash log 15, minimum match 6 and window log 18 (**chosen**) | 8.4 | 405 |

So mirrors pay 18% more bytes above about 17,000 edits/s, over five times the design's burst, and nothing below it. We had expected a job
to cost what a frame does. Its overhead grows with the tables, which suggests cold caches on the worker thread. With a single worker, zstd
also spent 8 µs per edit spinning on its pool's mutex.

A three-node cluster was upgraded from 0.3.0 one node at a time. 20,000 edits added 8 MB of log before, 19 MB with one old node left, and 8 MB after.

### 32 cores

One run each, with a profiler attached for 12 to 18 s. The last two also used glibc settings that retain freed memory.

| State | Edits | CPU steal, mostly | Edits/s | Nodes' CPU, µs | Disk, KB |
|---|---|---|---|---|---|
| Level 3 jobs, no prefetching | 8M | 10 to 18%; under 8% at the end | 96,200; 123,800 in the last quarter | 197 | 5.5 |
| All changes, 16 MiB memtable blocks, pre-touched heaps | 7M | 20 to 30% | 106,000 | 162 | 5.0 |
| All changes, 16 MiB memtable blocks, LZ4 blobs | 7M | 25 to 35% | 84,800 | 177 | 6.5 |

The first run corrected our belief that the apply thread had time to spare. On the followers it was never idle, and spent about 55% of its
wall time decoding entries and looking up ids. Both were parallel, but in steps too short to wake the pool. Other threads now do both for the
next eight committed entries. They read a store snapshot, so a Bloom filter of the latest million ids covers the versions after it, and any
id that either does not rule out takes the exact path. In the later runs the thread waited for the log for 12 to 27% of the time.

The next serial stage is the thread that copies a commit into RocksDB, at 4 to 5 µs per edit. In the second run the apply thread waited for it.

| Not adopted | Why |
|---|---|
| LZ4 blobs (`experiments/burst-options`) | 2.5 µs per node instead of 7.2, but blob files are 42% larger, which costs about 1 µs again. 6.5 KB per edit is the disk's limit at 160,000 edits/s. Its run is inconclusive |
| LZ4 with the existing `level=1` | 5.7 µs, hardly less than zstd. The patch sets level -1 |
| 16 MiB memtable blocks (`experiments/burst-options`) | They avoid an `mprotect` per 64 KiB, but faulting in huge pages cost more: inserts took 2.2 µs instead of 1.8 |
| Guava's `BloomFilter` for recent ids | 2.5 µs per edit, from a cache miss per bit. Ours keeps an id's bits in one word |
| Storing values as references into the log's fragments | Not built. It would save an estimated 11 µs per node, but a read would decompress 120 KB, and erasing one value would rewrite its fragment |

## Closing runs on 32 cores

| Release | Origin, edits/s | etcd, edits/s | CPU per edit, origin / etcd, µs |
|---|---|---|---|
| 0.3.0, quiet host | 110,200; 114,500; 107,900 | 81,400; 78,700; 78,200 | 179 / 49 |
| 0.4.0, slow host | 94,100 | 36,700 | 187 / 151 |

The second ratio is 2.6, but the unchanged etcd took three times its usual processor time, so we do not claim it.

## With review indexes, edit versions and aliases

### Peak edit rate

```sh
./finchpost bench write --runs 1 --edits 1000000 --latency-seconds 0 --etcd-load
```

Three origin processes with default JVM options share one otherwise idle 32-core AMD EPYC virtual machine and one disk with the load generator. There is no TLS, network
delay or mirror. The cluster starts with 200,000 records. 128 writers send requests of 1,000 edits to the leader: 45% new reviews, 35% scores, 12% corrections and 8% deletions.
A run lasts until every follower has signed the last write, and a sample is read back.

| Three alternating runs each | At `5f4a341f` | At `beebea46`, before [edit versions](revert.md) and aliases |
|---|---|---|
| Edits/s; the target is 20,000 | 20,050, **16,980**, 21,420 | **17,810**, **17,620**, 20,640 |
| CPU per edit on three nodes, µs | 687, 740, 612 | 738, 691, 616 |
| Disk writes per edit on three nodes, KB | 34, 33, 30 | 33, 33, 32 |
| `cpu_steal_percent` | 10, 13, 1 | 12, 10, 2 |

The last quarter of each run at `5f4a341f` was slower: 15,400 to 19,200 edits/s. An earlier comparison, not alternated with these runs, gave 25,660 to 26,840 at `3db86503`, and 33,520 to 42,970 before the [review indexes](../docs/performance/filters.md).
The generated reviews have ratings but no languages. The data fits in memory; [storage.md](../docs/performance/storage.md) has the rate at 60M records. Compare only runs with a similar `cpu_steal_percent`: the processor time that the host withheld.
Without `--etcd-load`, the command also measures etcd, which must be on the `PATH`. [The journal](burst-mode.md) has a design that reaches 123,000 edits/s, and why it was removed.

### Other write loads

These are from earlier releases, on a busy machine.

| Load | Measured |
|---|---|
| `finchpost write` of 100,000 generated edits; it shares 6 cores with three newly started nodes | 19.8, 16.8 and 19.8 s |
| Deleting a company with a million reviews; five nodes with TLS, one request | Acknowledged in 1.0 s |
