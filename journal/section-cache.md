# The section cache

## Problem

The first cache held whole compressed sections by bucket hash, as one heap array each. On the reference queries 36%
missed, at 400 µs against 33 µs for a hit ([mirror-cpu.md](mirror-cpu.md)). An edit invalidated about twelve entries:
six companies and six absences. Replaced arrays died in the old generation, so a saturated mirror paused for 150 to
180 ms every 7 to 10 s.

## Result

Three alternating invocations of each version on an idle machine, default settings. Each figure is a median of three runs.

| | `zipf`, thousand lookups/s | vs nginx | vs Netty | Hits | Anonymous memory, MiB |
|---|---|---|---|---|---|
| Release 0.1.0 | 4.9, 5.9, 5.9 | 0.18, 0.21, 0.21 | 0.22, 0.20, 0.24 | 65% | 483, 500, 505 |
| All changes below | 7.7, 8.2, 7.2 | 0.33, 0.28, 0.28 | 0.24, 0.22, 0.33 | 80% | 480, 424, 402 |

The second row also has native heap trimming and a lower priority for compaction and the compiler, and its Netty has the
pooled allocator. Its first memory figure covers all workloads.

## Each change

Timings on the busy development machine varied twofold, so own gains are miss ratios.

| Change | Own gain |
|---|---|
| A bucket outline and a proof per company, instead of whole sections | Almost none alone, in a simulation: 64 MiB still misses a quarter of the lookups' pages, and the outlines take space |
| With a file as the second tier | Misses from 35% to 14-22%; to 7% if it holds everything |
| An entry is in one tier only | Page misses from 12.7% to 11.2%, simulated |
| Scores in the outline | `score` misses from 17% to 2.5%, the first after a shorter warm-up. A batch needs no entry per company |
| Reusing compressed values after an edit to a score or an older review | Not resolved. It applies to the 35% of edits that are scores, and some others |
| Slabs instead of an array per entry | 50 s between full collections under load instead of 10 to 20 s, one run each; no throughput gain |

A company's compressed blocks go between two raw zstd blocks, which hold the hashes that other edits change. Unlike
[splicing several compressed values](compression.md), this is safe, because raw blocks leave the decoder's state alone.
Pages stay at 1.00x zstd, and the 0.1.0 client verifies them.

## Costs

These figures and those above predate [the shorter hit path](#shortening-the-hit-path).

- **A hit is slower.** It copies and checksums two entries, and no longer has a cached top-tree path or answer.
  `experiments/lookup-cost` went from 3.6 to 16 µs with a full-size top tree, of which the tree is about 5 µs. Part of the
  rest is reading the page from memory, which TLS paid for before. `popular` fell from 0.73x to 0.57x Netty and
  `multiplexed` rose from 0.70x to 0.89x, in runs on different days.
- **Forwarding gains nothing,** because forwarded sections are cached whole. Holding 1/16, `zipf` gave 7,200 lookups/s
  against 9,700 on another day. That was not repeated in alternation, and may be a loss.
- **The first miss in a bucket** also builds the outline, which adds about a tenth to all time in misses.
- **Disk reaches 0.85x the raw values.** The file may take a fifth of the store's size, which assumes a store of 0.66x;
  0.85x implies at least 0.71x. An eighth would give about 0.80x, by calculation, but more misses. That was not tried.

## Shortening the hit path

In a profile of `experiments/lookup-cost`, finding, copying and checksumming the two entries took 42%, the top tree 30%,
and writing its hashes 8%. Wrong guess: encoding the section from the outline and hashing the key took only 3% each.

The timings use the mirror's `-XX:+UseTransparentHugePages` and shorter rounds, on two cores of a busy machine, so they
are not comparable with the 16 µs above. Four JVMs alternated for 15 rounds of 100,000 lookups each.

| Change, each on top of the last | µs per hit: minimum / **median** / maximum | Rounds faster than the row above |
|---|---|---|
| None | 7.7 / **12.8** / 15.1 | |
| Copy an entry without zeroing its array first | 7.6 / **12.1** / 13.8 | 10 |
| Descend the top tree once per answer, not once per sibling | 6.8 / **11.9** / 13.4 | 7 |
| Keep a hash's words inside its top-tree node | 7.2 / **10.8** / 13.0 | 11 |

Three alternating invocations, each the median of three rounds of 150,000 lookups, gave 13.3, 12.2 and 10.6 µs before and
10.5, 11.8 and 10.0 µs after. Together the changes save about a tenth. Each own gain is within the noise, and the single
descent shows none. `bench mirror` was not repeated; 1 to 2 µs would be 2 to 4% of a `popular` lookup.

The forwarded path was read, not measured. Slabs add two copies and a checksum per insertion, and their reserve and
rounding take about an eighth of the 64 MiB. An absence weighs at least 896 B. A store with 1/16 of 1M records is too
small for the 16 MiB minimum of a cache file. Whether the lost capacity explains 7,200 against 9,700 lookups/s is open.

## A log instead of slabs

In a profile of `zipf`, finding entries took 4.6% of the CPU time and young collections 4.7%, half of that for references
from the old generation. Caffeine's index took 224 B per entry, up to 44 MiB of heap for both tiers. Each tier is now a
circular log with CLOCK eviction, whose index is one array with 8 B per slot.

| Change | Own gain |
|---|---|
| The log and the flat index | Young collections from 4.7 to 2.7% of a profile; finding entries from 15 to 12% of the event loop |
| 80 instead of 64 MiB, from the index's heap | About 0.7 points of misses, simulated. 96 MiB leaves a full-size mirror too little heap |
| A full file admits only entries that were read | A quarter of the file writes at the same miss ratio, simulated |
| The file is truncated to what the store leaves of 0.78x the values | Highest disk use from about 0.88x to 0.79x. It costs capacity whenever compaction is behind |

With the [cheaper rebuilds and responses](mirror-cpu.md#resolving-a-few-percent), in three alternating invocations of each
version. Each figure is a median of three runs.

| | `zipf`, thousand lookups/s | vs nginx | vs Netty | Hits | Holding 1/16, thousand lookups/s | Steal time, s |
|---|---|---|---|---|---|---|
| Release 0.2.0 | 4.2, 4.7, 4.2 | 0.23, 0.27, 0.23 | 0.22, 0.23, 0.21 | 76-78% | 3.7, 3.6, 4.0 | 445, 308, 307 |
| All changes | 7.8, 6.1, 12.1 | 0.36, 0.33, 0.40 | 0.34, 0.30, 0.31 | 81-83% | 6.1, 2.5, 10.4 | 107, 183, 8 |

**The host was busier in every invocation of 0.2.0, so the ratio of 1.4 to 1.5 overstates the gain.** A slower core also
lowers the ratios, since edits take a fixed time and outdate more entries per lookup. On a quiet host, 0.2.0 had 0.28 to
0.33x nginx and 0.22 to 0.33x Netty ([above](#result)), against 0.40x and 0.31x: about 1.3 times by the medians. The 1/16
runs, which used other cores during the main run's set-up, follow the steal time and resolve nothing.

**Did 0.2.0 slow a 1/16 mirror?** Not measurably. Three alternating invocations gave 7.6, 9.0 and 8.1 thousand lookups/s for
0.1.0, and 8.6, 6.1 and 7.4 for 0.2.0. Both forwarded 30 to 32%, so the slabs' lost capacity was not a cause. A loss of a
tenth is not excluded.

### What limits the hit ratio

`experiments/lookup-cost/simulate_cache.py`, with 80 MiB of memory at 18,000 lookups/s. Events per 100 lookups:

| File, MiB | A full file admits | Absent entries | Outdated entries | File writes |
|---|---|---|---|---|
| 130 | Every entry | 12.6 | 3.3 | 12.6 |
| 130 | A random quarter | 14.9 | 3.1 | 3.8 |
| 130 | **Entries that were read** | 12.1 | 3.6 | 2.9 |
| 230 | Entries that were read | 7.0 | 3.8 | 2.2 |
| 640 | Entries that were read | 0 | 4.1 | 1.7 |

The policy hardly matters; capacity does. Only a store that keeps first pages in answer form, and nowhere else, would
hold them all within 0.8x. That was not built. `--disk-cache-mib 640` shows roughly what it could reach: 0.48x Netty with
89% hits, in one invocation on a busy machine, where the client kept Netty's core only 82 to 87% busy. So it would still
miss the target. It would also add a second disk format, and a compression to most edits on every mirror, for a load
that is 90 times a mirror's share of the peak.

## Sampled admission

Beyond the first 5,000 companies, a page's size falls almost as fast as its popularity, so every byte of the cache earns about the same.
Compressing a short page to replace another is then wasted work, and it was half of such a miss. Under heavy load, a full cache now admits one in 16
and sends the rest uncompressed. Together with level 1, the mean answer grew by 3 to 5%.

`experiments/lookup-cost/CacheSimulation.java` replays the benchmark's schedule on the real cache at 14,000 lookups/s, with estimated
costs. The rows other than the first and the bold one are edits of `TieredCache.tryAdmitKey` or of the simulation.

| A full cache admits | Misses of outlines; short pages; long pages, % | µs per lookup in misses |
|---|---|---|
| Everything | 5.0; 10.1; 2.8 | 20.7 |
| 1/16 of all pages | 4.4; 8.4; 5.3 | 21.4 |
| 1/4 of the short pages | 4.7; 10.5; 2.4 | 18.3 |
| 1/16 of the short pages | 4.7; 10.7; 2.3 | 17.9 |
| **... also while the file regains space after a compaction** | 4.6; 11.8; 2.3 | 15.5 |

So the hit ratio falls while the cost does.

The first version reached only 0.75x disk use in the benchmark. After a compaction had truncated the file, the log used regained space only
when it next wrapped, which fewer writes made rare. It now takes unused segments first.

## Wrong guesses

- Invalidation looked like the larger cause of misses. Capacity is: 13 of the remaining 20 points. A full-size shard's
  default file is about 640 MiB, but its answers are larger in proportion.
- The slab allocator first took the least used slab for a size without free slots. That was usually the slab that another
  size had just taken: 14,000 moves in 600,000 simulated lookups. Taking from the size with the most free bytes gives 113.
- The file looked useful everywhere. At 134 lookups/s and full size, every company beyond about the fifth is edited more
  often than one mirror is asked for it, by calculation. So the file is written only under heavy load.

## Rejected

- **A work-stealing disk pool, fed after the event loop's iteration,** to run misses back to back. Parking and waking
  fell from 2.6% to 1.4% of a profile; throughput did not change measurably.
- **Keeping the most requested answers whole for one version,** as the first cache did. Not rebuilt: such arrays would reach
  the old generation, which the slabs exist to avoid, so it needs a measurement of pauses as well as of throughput.
- **A mapped file.** Not built: a page fault would block the event loop, and a full disk would be a signal.
- **Conditional forwarding,** in which a holder omits compressed values that the requester has. Not built; calculated
  to save about 5% of a small mirror's uplink.
