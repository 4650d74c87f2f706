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

- **A hit is slower.** It copies and checksums two entries, and no longer has a cached top-tree path or answer.
  `experiments/lookup-cost` went from 3.6 to 16 µs with a full-size top tree, of which the tree is about 5 µs. Part of the
  rest is reading the page from memory, which TLS paid for before. `popular` fell from 0.73x to 0.57x Netty and
  `multiplexed` rose from 0.70x to 0.89x, in runs on different days.
- **Forwarding gains nothing,** because forwarded sections are cached whole. Holding 1/16, `zipf` gave 7,200 lookups/s
  against 9,700 on another day. That was not repeated in alternation, and may be a loss.
- **The first miss in a bucket** also builds the outline, which adds about a tenth to all time in misses.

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
- **A mapped file.** Not built: a page fault would block the event loop, and a full disk would be a signal.
- **Conditional forwarding,** in which a holder omits compressed values that the requester has. Not built; calculated
  to save about 5% of a small mirror's uplink.
