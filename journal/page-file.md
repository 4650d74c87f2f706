# Revalidation, refresh-ahead and the page file

## Problem

At 60M records, a small mirror holds one shard in 16 and forwards about 69% of its lookups (modelled). It reads even the
1,000th company less often than that company is edited, so most cached sections are outdated when they are next read, and each
is fetched again in full. The median lookup takes two round trips, and a third of the uplink goes to other mirrors.

The plan has three steps:

1. **Revalidation.** A mirror names the outdated section that it holds, and the holder sends only what differs.
2. **Refresh-ahead.** Between a version's data and its root, a mirror revalidates its frequently read sections, in one batch per shard.
3. **One page file**, admitted by read frequency and kept across restarts, in place of the cache tiers and heavy-load mode.

[mirror.md](../docs/design/mirror.md) describes all three. Steps 1 and 2 were built first, on the earlier heap cache.

## Steps 1 and 2 on the heap cache

One origin node and 8 mirrors that each hold a quarter of the shards, on loopback, with 200,000 generated records:

```
finchpost cluster up --origins 1 --mirrors 8 --mirrors-per-process 4 --mirror-coverage 0.25 --import data.jsonl ...
finchpost load write --records 200000 --rate 150 --warmup 5 --duration 70 ...
finchpost load read --records 200000 --rate 536 --clients 300 --edit-limit 20000 --warmup 5 --duration 70 ...
```

The figures are differences of the mirrors' counters over 30 s, from 45 s after the start of the load, per lookup that a mirror answered. Each
of three rounds ran the three builds at once. The host was heavily loaded by other work, so no time is reported, and the number of hedges varies.
No run had a wrong answer. In the second round, the load generators stalled and the mirrors shed connections, and 10 to 12% of the lookups
failed with each of the three builds; in the other rounds none failed.

| Build | Local share | Response bodies to other mirrors, B | All bytes that mirrors sent, B |
|---|---|---|---|
| Before | 44.7%, 45.0%, 45.7% | 5,421, 5,331, 5,030 | 13,849, 13,197, 14,436 |
| Revalidation | 44.4%, 44.7%, 44.7% | 4,291, 4,393, 3,884 | 12,277, 11,591, 12,611 |
| Revalidation and refresh-ahead | 50.8%, 49.4%, 50.7% | 3,988, 4,282, 3,994 | 12,385, 11,767, 12,858 |

- Revalidation saves 18 to 23% of the response bytes between mirrors, and 11 to 13% of all sent bytes, its longer requests included.
- Refresh-ahead adds 5 to 6 points of local share, and 1 to 2% to the sent bytes.
- These runs do not show the steady state at 60M records. Each mirror had answered only a few thousand lookups, so its cache was far from full and
  first reads, which neither step helps, were common. The ratios of cache to data and of reads to edits differ too. CPU time was not measured.

In a cluster of two new mirrors and two of release 0.4.0, with that release's origin and clients, 3,818 lookups under 30 edits/s gave no wrong
answer and no failure. The new mirrors exchanged differences and batches, and got whole sections from the old ones.

## Decisions

- **Fingerprints instead of the old bucket hash.** A holder keeps 32 versions, and a cached section is often far older. Fingerprints of the
  items work at any age, and need no state on the holder. They cost 6 B per item in the request. Since they are salted per request, a holder computes each
  difference for each requester, not once for all as first planned.
- **48 bits instead of the simulated 40.** A collision bans an honest holder for 10 minutes. At 40 bits, a fleet with 100,000 revalidations a second would
  see about one a day (calculated).
- **A parameter of `/v1/section` instead of a new route**, so that nodes of 0.4.0 need no negotiation.
- **Refreshed sections were staged,** until the page file. The heap cache had one entry per sub-query. Replacing it on arrival would turn each read of the still active
  version into a miss for 2 s, and for ever for a company that is edited in every version.
- **A failed batch excludes a holder from batches only.** They are optional, and a slow one must not cost a mirror its feed upstream.

## Projections

**Every figure in this section is a projection from a simulation, not a measurement of the product.**

`java experiments/page-file/RegionSimulation.java [name=value...]` replays 36 hours of one small mirror: 60M records, 2^20
buckets, 134 lookups/s with Zipf popularity and 25% absences, and 300 edits/s. The file starts empty and learns popularity from
the mirror's own reads. The mirror serves as many differences as it requests, which counts the holders' CPU. Each row is one run, and
reports its second half.

These are constants, not simulated: a section has 319 B (absence) to 14.3 KB (20 reviews); a difference has 70 B, 1 B per item and 800 B per new
review; a request has 5 B per item. A forwarded lookup costs both sides 840 µs, and 790 µs more for a rarely read company. A batch costs 840 µs, and
each of its entries 40 µs plus 1 µs per 50 B. No holder is slow or faulty, and no refresh is late.

| Arguments | Local | Mbit/s | Multiple of its share that fills 40 Mbit/s | CPU for peers, of one core | Writes, GB/day |
|---|---|---|---|---|---|
| None: 2 GiB, admission at 2 reads, refresh from 1 read | 71.7% | 15.0 | 2.78 | 14.7% | 24 |
| The same, first hour | 63.5% | 15.8 | 2.60 | 14.8% | 37 |
| `refresh_reads=99` (no refresh-ahead) | 42.8% | 14.6 | 2.75 | 10.8% | 19 |
| `refresh_reads=2` | 71.7% | 14.9 | 2.79 | 14.4% | 24 |
| `admit_reads=1` | 70.4% | 15.2 | 2.75 | 14.9% | 36 |
| `admit_reads=3` | 72.2% | 15.0 | 2.79 | 14.4% | 19 |
| `file_mb=1000` | 66.9% | 15.5 | 2.67 | 14.3% | 29 |
| `file_mb=3000` | 73.7% | 14.8 | 2.82 | 14.8% | 23 |
| `file_mb=3000 admit_reads=1` | 72.6% | 15.0 | 2.80 | 15.2% | 34 |
| `promote_share=0.2` | 71.5% | 15.0 | 2.78 | 14.7% | 23 |
| `promote_share=0.5` | 71.8% | 15.0 | 2.78 | 14.6% | 27 |
| `aging_reads=12e6` | 71.1% | 15.1 | 2.77 | 14.8% | 30 |
| `lookups=33` (off peak) | 68.1% | 4.4 | 10.96 | 7.5% | 13 |
| `file_mb=84 hours=2 admit_reads=1 refresh_reads=2`: about the earlier heap cache | 49.0% | 17.5 | 2.32 | 14.6% | |
| The same with `refresh_reads=99` | 34.8% | 17.4 | 2.31 | 12.6% | |

Refresh-ahead gives the local share (29 points) and saves no bytes. The first guess of a 1 GB file was too small for a
local share of 72%: that takes 2 to 3 GB. Without the page file, the projection is 49%. Every variant with refresh-ahead and a file of 1 GB or more ends above 65%, below which the alternative, one
stream of all edits to every mirror, would have been built.

## The page file

| Question | Chosen | Rejected |
|---|---|---|
| Reclaiming space | Delete the oldest segment; a read in the last third appends the entry again | Compaction, which copies entries that nobody reads |
| Storing a refresh | A zstd frame with the previous state as its dictionary | Whole pages: up to 180 GB a day at 150 refreshes/s (calculated). The wire difference, which would tie two formats together |
| A section between publication and activation | It is the newest record, and readers follow the link to the previous one | Staging on the heap, as in step 2 |
| Which sections to refresh | Index ids start with 24 bits of the partition hash, so a changed bucket is a range of slots | A table of sub-queries, which held 5,120 at 600 B each |
| Reads on an event loop | A copy from the mapping, after a `mincore` that is remembered for 30 s | Sending from the mapping: a fault inside TLS would end the process, and nothing could be checksummed first |
| Reads that wait for the disk | `pread` on a disk thread | A page fault, during which no safepoint completes |
| Wear | A token bucket with three priorities | Admission alone. The simulation omitted the holder's own rebuilds, up to 20 GB a day more (calculated) |
| Scheduled store purges | The purged version lags by up to the 23 hours of a segment | Erasing the file each time, which takes hours to refill |

**One departure from the plan: an 8 MiB heap buffer remains.** Rebuilding a page from differences includes compressing it, about 300 µs,
which a popular page must not pay on every read. The buffer also keeps a popular company at one request per change on a full disk.

**Wrong guess: `catch (InternalError)` around the copy handles SIGBUS.** In compiled code the JVM delivers that error later, outside the `try`.
Four of the 12 cases of `DamagedFileTest` fail that way. A call through a method handle that cannot be inlined puts a return inside the `try`, and all pass.

**Wrong guess: the purge test's byte search would find a review in the page file.** zstd entropy-codes its base64 text. The test now also takes
down a review that is too short to be compressed, and first asserts that the page file contains it.

### Replay on the real file

`experiments/page-file/PageFileReplay.java` runs the simulation's traffic through the product's `EntryCache`, for one bucket in 16, with the file,
index and budgets scaled alike. Files, differences, admission, expiry and the write limit are real; sections are random bytes, and there is no
network. **These are projections for 60M records,** from one run with a 3 GiB file.

| Hours | Local | Refreshes/s | Writes, GB/day |
|---|---|---|---|
| 0 to 1 | 63.5% | 102 | 53.8, filling the file |
| 1 to 6 | 70.7% | 136 | 22.5 |
| 6 to 12 | 72.1% | 130 | 19.7 |
| 18 to 24 | 73.9% | 143 | 19.9 |
| 42 to 48 | 74.2% | 153 | 20.2 |

### One saturated core

Three alternating invocations of `bench mirror --workloads ZIPF --duration 5` for each commit, on an idle machine. Each figure is a median of three runs.

| | Thousand lookups/s | vs nginx | vs Netty | Hits | Answer, KB | Anonymous memory, MiB |
|---|---|---|---|---|---|---|
| Cache tiers and heavy-load mode, `f54e8c2f` | 14.9, 12.2, 11.0 | 0.56, 0.46, 0.36 | 0.42, 0.38, 0.32 | 85% | 10.3 | 407, 408, 389 |
| Page file, `f622121c` | 16.8, 17.4, 15.3 | 0.59, 0.57, 0.56 | 0.48, 0.50, 0.50 | 95% | 9.8 | 328, 334, 355 |

The gain is 1.37x by the median rates. The earlier 0.34x came from a slower host, so it does not compare with 0.57x.

**Wrong guess: the 1.3x nginx of a prototype on a file of whole answers would carry over.** It had no edits, top tree, outline or checksum.
Profiles on a loaded machine, one each, against 100 for the transport in the same profile:

| | Hit path | Index; residency, within it | Misses | GC |
|---|---|---|---|---|
| As first built | 30 | 2.2; 2.8 | 44 | 5.9 |
| Ids beside their locations, a bit per resident page, and a young generation of 64 instead of 32 MiB | 33 | 1.6; 2.4 | 40 | 3.6 |
| The same with 32 MiB and no edits | 30 | 1.9; 1.8 | 0 | 4.4 |

The first pass thus gained nothing measurable in the hit path. The larger young generation gains about 1% of the total and was not kept,
because a full-size top tree needs the old generation.

The second pass profiled a saturated mirror with 1/16 of the shards, beside 15 holders on seven overloaded cores (3,300 to 5,500 lookups/s,
24% forwarded, no comparable earlier run). Compressing each refreshed section, only to decompress it for its difference, took 7% of the core, and
was removed; the profile was not repeated. Rebuilding pages from differences took 16%. That stays: a 40 Mbit/s uplink ends at a tenth of this rate.

Calculated from the profiles and not built:

- **Whole answers kept for one version:** about 2%, because the popular entries are the ones already in the CPU's caches.
- **zstd level 1 for full pages:** 3.5%, for 4% more bytes on the volunteers' uplinks.
- **Hand-written HTTP/2 frames:** about a sixth, by the earlier prototype, which had no flow control or limits. Even that would give only 0.7x nginx.

## The cache's rules, at `7a349fac`

Concurrent misses share one load, so a popular company costs its holders at most one section per mirror
per change. Requests wait for at most 1,024 sections in all, or about 64 while store reads queue for more
than 200 ms. One client address gets about 80% of that; further misses get 429.

| Cache entry | Holds | Valid until an edit to |
|---|---|---|
| Bucket outline | A stored bucket's trie down to its companies. It answers every absence in the bucket, and every score of up to 160 bytes | The bucket |
| Slice outline | The same, in a bucket of over 32 companies, for those whose hashes share 24 bits. The rest of the bucket is pruned | The bucket |
| Partition proof | One company's part of a stored section, compressed. An edit that leaves its reviews unchanged does not recompress them | That company |
| Whole section | A forwarded or directory section, one that spans companies, or one from a slice of too many companies | The bucket |

An outdated outline or partition proof is rebuilt from its unchanged parts, so a new review costs one value read.
A company of up to 20 reviews that has no entry is rebuilt from its values and checked against the outline, without a page read.

| Property | Rule |
|---|---|
| Size | `disk_cache_bytes`: 3 GiB by default, 1 GiB on an origin node. Within a second it shrinks to keep the data directory and the store's compaction reserve within 85% of the quota, and to leave as much free disk as it takes. It never displaces a shard |
| Admission | Every entry while there is space; afterwards, keys with three recent reads. An entry above 500 KiB or a segment's size is not written |
| Retention | An entry that is read in the last third of its segment's lifetime is appended again, if it is still current |
| Edits | A forwarded section of 1 KiB or more is appended as a difference from its previous state, and whole again after 32 differences. A key's last six states are readable |
| Deferred updates | While the write budget is low, those differences stay on the heap, within another `cache_bytes`. The key that was updated least recently is written when they are full, so one that changes in every version costs no writes |
| Writes | One file size at the start, then at most 14 GB a day plus 256 B per requested section: 20 GB a day at a small mirror's peak. Updates that cannot be deferred come first, then new forwarded sections, then entries of held buckets |
| Reads | An event loop copies a whole entry that is in the operating system's page cache. Anything else is read on a disk thread |
| Heap | 24 MiB for the index and the read counts of 2^20 keys, in proportion less below 2 GiB. A buffer of `cache_bytes` holds the most read entries that are stored as differences or were not written, and half as much again their newest rebuilt states |
| Erasure | A segment is deleted at an age of 23 hours, or at the next start if the node is stopped then. Only an entry that is still current and read outlives its segment. A forced purge deletes every segment from before its version. A node's purged version is at most the `oldest_version` of its oldest segment |
| Faults | Every read checks a checksum, the key and the subtree's hash. A damaged, truncated or foreign segment, an I/O error and a full disk cause only misses. The directory can be deleted while the node is stopped |
| Start | The node serves at once, and indexes the segments in the background, newest first. It deletes files of any other format |

| Limit | Value |
|---|---|
| Batches | One per shard and version, of up to 32 sections, to one connected holder. It is not hedged or repeated, and never goes to the origin. Its traffic class `refresh` is shed before lookups |
| Rate | Two sections for each repeated read, of which about 512 can be saved. So an edit burst lowers the local share, and adds no requests beyond that |
| Sub-queries | Those of up to three ranges, such as the extension's: the score, a page and its counts. Read counts halve after four reads per key of the index: 9 hours at peak |
| With `monthly_traffic_gb` | The mirror serves batches but sends none, since they save time and cost bytes |

`POST /v1/sections` waits up to 700 ms for `version`, and returns one result per entry: a section, a difference, or no bytes if the holder
lacks it or the response would exceed 128 KiB. An invalid result counts as a forgery. After any other failure, such as the 404 of release 0.4.0,
the holder gets no batch for 1 s, doubling to a minute, and remains a source for everything else.
