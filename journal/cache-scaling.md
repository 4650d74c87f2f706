# Scaling the cache with a benchmark's data

## Problem

`bench network` gave each mirror 8 lookups/s against 300 edits/s: 17 times fewer reads per edit than the reference's 134 against 300.
And a page file of the default size would hold all its 30,000 records. So its `local_ratio` said nothing about 60M records.

## Options

| Option | Result |
|---|---|
| Scale the disk quota | 4 MB at 30,000 records, which is less than one of the store's files. A quota acts on the local share only through the shard count and the page file's size, and the harness sets both |
| Raise the lookups to 134/s per mirror | 17,000 lookups/s for 160 mirrors. It needs a fleet of machines |
| **Scale the page file with the records, and the edit rate with the lookups per mirror** | Chosen: `ReferenceScale`. It gives 18 edits/s by default, so the sync load is lower. The other fleet benchmarks keep their edit rates |

## Equal ratios do not give equal hit ratios

We expected that they would. But under Zipf 1.0, the first k of n companies get ln k / ln n of the reads, roughly, which grows with n at
a fixed k / n. `experiments/page-file/RegionSimulation.java` projects this for one shard in 16, with the sketch's half-life scaled too, in one run each:

| Records | Page file | Lookups/s; edits/s | Local share at the start | In the steady state |
|---|---|---|---|---|
| 30,000 | 1.6 MB | 7.8; 17.5 | 52% in 200 s | 55% |
| 600,000 | 32 MB | 134; 300 | 54% in 50 s | 66% |
| 6M | 322 MB | 134; 300 | 57% in 5 minutes | 71% |
| 60M | 3.2 GB | 134; 300 | 53% in 10 minutes | 73% |

So less data understates the local share, and a coverage above 1/16 overstates it. We did not enlarge the file to compensate: a size that is
fitted to the target would measure nothing. The target is judged [at full scale](full-scale-mirror.md).

In one real run, 40 mirrors with a quarter of 30,000 records each, at 400 lookups/s, answered 68% locally. That is 61% at a coverage of 1/16.
