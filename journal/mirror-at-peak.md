# A small mirror at its peak

## Problem

In [the full fleet](full-fleet.md), a mirror at its peak used 0.42 cores and answered 61% of its lookups locally. The simulation of that fleet gives 68%. A returning region was slow for over a minute.

`experiments/small-mirror/peak.py` runs a region of packaged one-core mirrors, and can give them different builds or JVM options side by side. [The manual](../docs/performance/small-mirror.md) has its alternating runs.
Every other figure here is from one run of 8 mirrors on a busy machine, with an eighth or a quarter of the shards each, or is a projection by `PageFileReplay.java`.

## The local share

The share was 62% while the origin was down, so outdated sections were not the cause. The simulation omitted the pages that a holder builds for other mirrors' forwards and refreshes, and writes to its own file.
With those, the replay reproduces the fleet. They displaced forwarded sections and used up the write budget, although one saves only a store read.

| Projected local share | 3M records, minutes 5 to 13 | 60M records, hours 6 to 9 | Pages built per second |
|---|---|---|---|
| Before | 62.1 to 62.4% | 71.4% | 28 |
| Write a built page only at its third build in one state | 65.0 to 66.0% | | 32 |
| Write no page that a refresh caused | about 64% | | 27 |
| **Write no built page, but outlines** | 65.5 to 66.1% | 72.2% | 40 |
| Write neither | 66.7 to 67.4% | | 40 |
| **No built page, and admit at one read per 2 KiB** | 66.5% | 73.3% | 40 |

Outlines stay, because rebuilding one without its predecessor reads most of a large bucket. Real mirrors side by side had 63% before and 68.5% afterwards.

The fleet's script matters too. A file that is scaled to 3M records stays below 70%, and the first 270 s average 59%. The next fleet run measured 62.6% after 29,000 lookups per mirror, where the first had had 65,000,
and 65.6% two minutes later, in the origin's outage. Its holders read the store 73 times a second instead of 45, with those colder caches, and its mirrors used 0.49 cores: **no processor time was saved there.**

## Where the processor time goes

A profile after 100 s, at 135 lookups/s and 0.45 cores, of which 0.08 were the optimising compiler's:

| Share of the samples | Before | |
|---|--:|---|
| Event loop, apart from the rows below | 32% | TLS, HTTP/2 and system calls, for 300 messages and 21 handshakes a second. No part exceeds 3% |
| Optimising compiler | 18% | About 25 s in all, at nice 10 |
| Computing and applying the page file's differences | 11% | zstd digested a dictionary of 29 KB each time |
| Compressing pages: built, forwarded, rebuilt | 9% | Once per page and change |
| Store reads and outlines | 6% | |
| Verifying, decoding and fingerprinting sections | 9% | |
| Collector | 5% | 5 ms, three times a second |
| Following the feed, and applying it | 5% | |

**The roofline is about 0.09 cores** (calculated): 300 messages at the 45 µs of a saturated event loop, 21 handshakes at 0.45 ms, 130 compressions at 0.25 ms, 40 store reads at 0.2 ms, 150 refreshes at 0.1 ms, and 0.01 for the feed.
A mirror takes 0.29. Its event loop alone takes 0.14, six times what the same work costs at saturation. We attribute that to cold processor caches, since each wake-up handles one message; no counter was read to confirm it.

| Change | Own gain |
|---|---|
| Differences as copies and literals; a base's fingerprints computed once | The refresh thread takes 0.36 ms per refresh instead of 0.77, in the alternating runs. That includes fewer deferred updates |
| A forwarded section is decompressed once, not twice | Under 0.6% of the profile |
| Built pages on the heap only | Costs about 0.5% of the core, and the old generation fills up to twice as fast |

There are now 150 refreshes a second instead of 103, so the total fell only from 30–35% to 29–30% of the core.

## 3,000 edits/s

| Refreshes per read | Projected at 60M records | 1M records: local; core without the compiler |
|---|---|---|
| 2 | 43 to 48% | 53 to 55%; 58% |
| **4** | 54 to 58% | Not run |
| 6 | 61 to 64% | 58 to 60%; 71% |

Six meets the target in the projection, and no longer collapses, because refreshes yield to lookups. But a full-size mirror already used 79% of its core with two. Six would saturate it, and the refresh thread would then compete with
compaction for the same tenth. That could not be tested at full size, so the limit is four, and `RefreshLimitTest` expects the miss. At 300 edits/s none of these limits is reached in the replay. A shard's refreshes can now fill several batches.

## A returning region

All mirrors were killed for 20 s under load, and half returned with empty disks. In their first 10 s, 37% of the lookups spent over 100 ms in the mirror, 8% in the next 10 s, and 2% in the third.
Those first 10 s hold 1.2 s of start-up, 1.9 s of the first-tier compiler, 2 s of the optimising one and 2.5 s of the event loop. **Nothing that was tried removes this.**

| Option | Result |
|---|---|
| First-tier compiler only | 18% slow instead of 38% in the first 10 s, and no better afterwards. Refreshes cost twice as much for ever, and the event loop is slower |
| Less inlining, in two steps | 7 to 9 s of compilation instead of 25, as many slow lookups, and an event loop that is a tenth slower |
| Training the AOT cache for 53 s instead of 20 | 38% against 37% |
| Without the cache's method profiles | Synchronised after 14.2 s instead of 13.5 |
| The whole heap from the start; a young generation of 64 MiB | No fewer full collections, and no gain that one run resolves |
| **The optimising compiler at nice 10 from the start,** not from the store's opening | Not resolved |
| **`cluster start` without that compiler** | It had taken 3.4 s of the returning mirror's core; test clusters only. The gain was not measured |

Wrong guess: hosts that are 95% busy show a lack of processor time. The optimising compiler takes whatever is idle. It still got a fifth of the core in those 10 s, so the mirrors also waited, probably for each other:
70% of their lookups were forwards to holders that had just started too. Old disks were complete only after 18 s, which includes the 8 s for which repair waits before it asks the origin.
Empty ones took 21 to 46 s, while their sources' uplinks were nearly full. A mirror that returns alone gets its clients back slowly, and had at most 3% slow lookups.

Not built: refusing clients until the holders are connected. A refusal still costs the handshake, and only a fleet can show whether the clients do better elsewhere.

## Memory

A mirror at 3,000 edits/s had 254 MiB of heap, 127 from `malloc`, 30 of the AOT cache and 20 of compiled code. Test clusters lacked the launcher's `ArchiveRelocationMode=0`, which is worth 22 MiB.
The next fleet run had it, and a maximum of 510 MiB instead of 534.
