# Cached sections at 3,000 edits/s

## Problem

At ten times the edits, a small mirror's local share fell from 68% to 38% once the page file had used up its write budget. A refresh that could not be written was lost,
although the busiest sections are outdated again a second later and never need the disk.

## Options

| Option | Result |
|---|---|
| A larger budget | Not built: a hot page is rewritten in every version, up to 150 GB a day (calculated) |
| Keep refused sections whole in the heap buffer | Not built: it has one state per key, and clients read a version that is two behind the newest |
| **A write-back buffer of differences** | Chosen. It is used only while the budget is low, evicts the key that was updated least recently, and writes only its newest state |

`PageFileReplay.java 3072 3 3000` runs the real cache for 60M records, with three hours at 300 edits/s and then 3,000. **These are projections,** one run each. It samples one bucket in 16, so it
probably lacks the few most read companies, and understates the share.

| Local share in minutes | 0 to 10 | 10 to 20 | 20 to 30 | Refreshes/s | Writes, GB/day |
|---|---|---|---|---|---|
| Before | 45.5% | 39.0% | 29.8% | 180 | 23 to 30 |
| Deferred updates | 45.0% | 39.5% | 39.4% | 180 | 21 |
| **And logarithmic read counts** | 46.7% | 41.3% | 41.7% | 180 | 21 |
| Deferred updates, and 5 refreshes per read instead of 2 | 60.7% | 56.6% | 56.7% | 450 | 27 |

**Wrong guess: the write budget is the only limit.** It causes the collapse, but at 60M records the limit of two refreshes per read sets the level. Read counts also saturated at 127, which
the 2,000 most read companies reach, so "most read first" chose among them by chance. They are now logarithmic above 32.

The last row was not adopted. By [the profile at 60M records](full-scale-mirror.md), 270 more refreshes a second take a fifth of a core, and following 3,000 edits/s already takes 0.58 of the only one.

## A real mirror

`experiments/growth/edit-burst`: 1M records, a page file scaled to 54 MB, 134 lookups/s and 3,000 edits/s for 10 minutes, with the origin in place of the holders. One run, on four saturated cores, and without a run of the old code.

| Minute | 1 | 2 | 3 | 4 | 5 | 6 | 7 |
|---|---|---|---|---|---|---|---|
| Local share | 45% | 49% | 50% | 50% | 49% | 49% | 48% |
| Page file writes, GB/day | 61 | 29 | 17 | 17 | 17 | 17 | 17 |

The share does not fall when the budget runs out in the third minute, but **it misses the target of 60%.** The sampler's connection was refused in the eighth minute. The mirror made 143 refreshes a second, used 76 to 88% of a core, and had at most 504 MiB of `RssAnon`.
None of 80,029 lookups failed or was wrong. Each company is edited 60 times as often as at 60M records. A first attempt with real holders overloaded the cores and measured nothing.

## At 60M records: the core is the limit

`experiments/growth/refresh_model.py` gives the local share against the refresh rate (**calculated**): 48% at 180 a second, 58% at 450 and 61% at 540. So the target needs six refreshes per read instead of two, and as many served to others.
The mirror of [the full-scale run](full-scale-mirror.md#where-the-time-goes-with-derived-records) tried that, pinned to one core, with a holder's load to match. The burst ended after 335 s, when the disk was full enough to stop the writer, so
its answers were verified by the clients but not compared with the edits.

| Refreshes per read | Minute | Local | Refreshes/s | Core |
|---|---|--:|--:|--:|
| 6 | 1; 2 | 48; 35% | 269; 150 | 91; 96% |
| 6, then 2 | 3; 4 | 32; 38% | 7; 126 | 100; 93% |
| 2 | 5 | **49%** | 174 | 79% |

**A higher limit collapses.** The saturated mirror stored fewer refreshes than at the lower one, and in the third minute answered only 41 of 134 lookups a second. The limit stays.
In the second minute's profile, refreshing took 41% of the Java threads' time, and applying versions 19%, of which 8 points measure the retained top trees for `WindowBudget`.

| Option | Result |
|---|---|
| Order by reads per change of the bucket, which is a refresh's expected gain | 2.4 points in the model, but 41.4 to 41.6% against 41.7 to 46.4% in the replay. Rejected: `reads-per-change.patch` |
| **Keep the newest rebuilt state of the most used keys** | Each refresh rebuilt the same chain of up to 32 differences three times. With 29 KB sections, its page file work fell from 623–638 to 175–176 µs for 100 keys, and from 506–598 to 287–301 µs for 400. Not measured on a whole mirror |

By the profile, that saves about a sixth of the saturated core, which is not enough for 540 refreshes a second. What remains is per section: the requester and the holder each decode, fingerprint and hash all 29 KB to exchange one review.
