# CPU per lookup

## Problem

The targets were twice nginx's requests per core and 0.7 of bare Netty's. They assumed that nearly every lookup
hits the cache, and that Netty is about twice as fast as nginx. Neither holds on the reference traffic;
[docs/performance/mirror.md](../docs/performance/mirror.md) has the figures.

## Profiles

async-profiler on a busy machine, as shares of the process's CPU time:

| | Constant 6 KB body | `popular`, 99% hits | `zipf`, 75% hits | `zipf`, 64% hits, compacting |
|---|---|---|---|---|
| Event loop in total | 88% | 77% | 38% | 20% |
| ... lookup handler | | 10% | 5% | 2% |
| Reading the proof from the store | | 8% | 27% | 17% |
| Compressing the section | | 6% | 18% | 14% |
| Applying edits | | 3% | 2% | 2% |
| Compaction | | | 2% | 23% |
| Optimizing compiler | 8% | 1% | 2% | 12% |
| System calls, in any of the above | 50% | 26% | 16% | 9% |

## Changes

A gain of a few percent is below the noise of these machines, so each change's own gain is its share in the
profile before it.

| Change | Own gain |
|---|---|
| No certificate compression, which Netty repeats in each handshake | 4% of a cold lookup |
| One flush for the session ticket, HTTP/2 settings and first response | At most 10% of a cold lookup; not resolved in a timing |
| Reuse converted headers, and keep `content-length` out of the HPACK table | About 1% of a cached lookup; not resolved in a timing |

Together, in three alternating runs of each commit with 200,000 records (minimum / median / maximum): cold
lookups rose from 1,383 / 1,488 / 1,561 to 1,407 / 1,686 / 2,088 a second. Popular lookups went from
9.5 / 12.1 / 13.3 to 11.6 / 13.1 / 16.9 thousand, which is within the noise. These runs predate the warm-up fix below.

## JVM options

The serial collector grows the heap to its maximum under load, so resident memory was `-Xmx` plus about 260 MiB.
One process each with `--no-peers`, median of three runs, not alternating:

| Options | Peak resident MiB | `popular`/s | `zipf`/s |
|---|---|---|---|
| `-Xmx352m` | 608 | 15,300 | 5,100 |
| The same with `-XX:+UseTransparentHugePages` | 618 | 17,100 | 6,300 |
| `-Xmx224m -Xmn48m -XX:TrimNativeHeapInterval=5000` | 456 | 16,600 | 8,000 |

The memory gain is clear; the throughput differences are not. With peers, which start measuring about a minute later,
the first row's options gave 26,600 and 6,500. Compaction after the initial sync is the likely cause, unconfirmed.

A 768 MiB cache, large enough for every answer, raised `zipf` only from 4,400 to 7,500 (81% hits) under edits,
against 26,500 without edits. So at 1M records, invalidation limits the hit ratio as much as capacity does.
[section-cache.md](section-cache.md) has the redesign that followed.

## Transport

Bare Netty on `popular`, 15 alternating runs of 0.8 s each on a busy machine. Single runs ranged from 3,800 to 33,600
requests/s, and every variant's best run was within 2% of the others', so the evidence is weak.

| Variant | Median requests/s | User + kernel µs |
|---|---|---|
| epoll, adaptive allocator | 18,300 | 34.1 + 14.0 |
| Transparent huge pages | 20,100 | 32.0 + 13.4 |
| **Huge pages, pooled allocator** | 22,100 | 28.0 + 12.8 |
| The same without Netty's buffer checks | 19,700 | 29.6 + 13.2 |
| Huge pages, io_uring (`experiments/lookup-cost/io-uring.patch`) | 19,300 | 29.9 + 12.9 |

A typical answer already takes one read and one write. The write also runs the receiver's TCP path, which io_uring does not
remove. The user time is spread over TLS, HTTP/2 and buffers, with no large part.

## Resolving a few percent

Separate runs cannot resolve 3% on these machines. So one saturated mirror switched each change on or off at random
every 85 ms, for 80 s. A gain is the mean rate of the intervals with the change over that of those without, each relative
to its neighbours, with its standard error. The machine was busy, the compiler saw both paths, and an effect that
outlasts an interval, such as larger cache entries, is not counted.

| Change | Own gain on `zipf`, % | Kept |
|---|---|---|
| HEADERS and DATA frames in one direct buffer, instead of four buffers that TLS copies together | +5.4 ± 1.3; +4.1 ± 1.4 on `popular` | Yes |
| zstd level 1 beyond 200 pages a second | +2.0 ± 1.3, +4.8 ± 1.5, (−1.1 ± 2.8) | Yes |
| Unchanged values from the outdated page | −0.6 ± 1.3 | |
| ... with a point read for a single new value | +2.7 ± 1.5, (+5.0 ± 2.8) | Yes |
| Unchanged companies from the outdated outline | +3.0 ± 1.5, (−4.9 ± 2.8) | Yes |
| Flushing all connections after the event loop has read all (`experiments/lookup-cost/deferred-flush.patch`) | −5.9 ± 1.3 | No |
| One iteration's misses in batches of eight | −1.6 ± 1.3 | [Later](#cheaper-misses) |

The figures in parentheses are from a run at 900 edits/s on an overloaded machine. Because they disagree on outlines,
thread CPU time decided: rebuilding an outline fell from 113 to 102 µs, and a page from 415 to 338 µs.

- Wrong guess: running one stage for many requests would help through the instruction cache. Neither variant did.
- A hit without its copy from the cache was not built, because readers would have to pin segments. Allocating a further
  12 KB per lookup cost 2.7 ± 1.5% on `popular`, which suggests what it would gain.

## Cheaper misses

Throughput could not resolve these changes either: on a host three times slower than when quiet, rounds of one build varied twofold.
So one saturated mirror switched each change at random, per miss or every 67 ms, and recorded the thread CPU time of each miss. Each figure
covers 15,000 misses; a switch that changed nothing gave −4 to +8 µs.

Wrong guess: edits cause the expensive misses. Pages without any entry, mostly of two to eight reviews, took 73 to 87% of the time in misses.

| Change | Own effect on a mean miss of 350 to 430 µs, two samples | Kept |
|---|---|---|
| Level 1 for every page under heavy load, not only beyond the first 200 of each second | −42, −73 µs | Yes |
| Rebuilding a small company from its values, checked against the outline's hash, instead of reading its page | −54, −30 µs | Yes |
| One iteration's misses in batches; measured with 16, kept with 8 to bound the wait on a slow disk | −49, −33 µs | Yes |
| Neither compressing nor caching a short page | That miss takes 240 and 194 µs, against 440 and 450 | [Yes](section-cache.md#sampled-admission) |
| A zstd hash table of 2,048 entries; of 2,048 or 4,096 | −31, −26 µs; −13, −10 µs with fewer compressions | No: full pages grow by 5.6% and 2.4% |
| A minimum match of 7 | −9, −2 µs | No |
| `multiGet` instead of a seek (`experiments/lookup-cost/point-reads.patch`, for release 0.3.0) | +23, +13 µs | No |
| Filling the block cache in one read of 16 (the same patch) | −6, +2 µs | No |

- Level 3 costs more in a busy mirror than in a loop, presumably because other work evicts its tables from the CPU's caches.
- Batches had shown no gain in throughput above. Fewer runnable threads leave compaction and the compiler a larger share of the core,
  which may have hidden it; that was not tested.
- The first version declared heavy load by the rate alone. A review pointed out that a mirror with 40 Mbit/s passes that rate after a
  region's loss, when its uplink is the limit. A low uplink cap or a monthly cap now rules heavy load out.

Together: release 0.3.0 and the new code ran side by side, and took turns on one core for twice 25 rounds of 1 s, at 150 edits/s.

| | First 25 rounds | Next 25 rounds |
|---|---|---|
| Time in misses, against 100 for the transport in the same profile | 104 to 97 | 130 to 101 |
| All time but the compiler's, likewise | 284 to 282 | 296 to 265 |
| Lookups per CPU second against 0.3.0: minimum / median / maximum | 0.61 / 1.01 / 1.58 | 0.77 / 1.35 / 1.83 |

So the gain is about a tenth, and it is not well resolved. Three invocations of `bench mirror` during these changes, on five cores of that host, gave
0.22 to 0.27x nginx and 0.23 to 0.27x Netty at 2,900 to 5,000 lookups/s. They do not compare with earlier figures: edits outdated more entries per lookup,
the compiler took 15% in the one that was profiled, and the only such invocation of 0.3.0 ended without a result.

In these profiles, hits, collections, edits, compaction and other background work take 63 to 86 against the transport's 100. So on that host a mirror without
any miss would reach 0.5 to 0.6x its own transport, and storage in answer form, which removes only some misses, was again not built.

Calculated and not built:

- **Reusing compressed blocks after a new review,** with the new one in a raw block and the oldest cut off at a block boundary: about 5% of the
  CPU time for 10% more bytes per full page.
- **Rebuilding outdated entries when a version arrives.** It does more work than rebuilding on demand. It would raise the benchmark's figure only
  by moving that work into the peers' turns.
- **16 KiB value blocks.** They free 38 MiB for the cache file, and the larger decompression cancels that.

## Compaction

At 300 edits/s on 1M records, compaction takes the whole 9% that its priority allows, mostly to recompress values. Trie
pages fill the write buffer every few seconds, so the values' level-0 files are small, and four of them cause a rewrite of
the base level. Output of the compaction thread, one run each:

| Values column | Seeding | Afterwards |
|---|---|---|
| **Unchanged** | 2.2 GB | 5.3 MB/s |
| Base level of 16 instead of 64 MiB | 2.8 GB | about 3.7 MB/s |
| 12 instead of 4 level-0 files | 2.4 GB | 4.8 MB/s |

Neither was kept. Every volunteer waits for seeding, and three minutes of edits are too few to separate the steady rate from
seeding's backlog.

## Not done

- **X25519 instead of the hybrid post-quantum key exchange.** The hybrid is 20% of a cold lookup, of which X25519 is
  about a third. Lookups reveal browsing, and a mirror sees 13 handshakes a second, so it stays. The benchmark's
  client offers only X25519, because nginx here has nothing else.
- **A lower compression level at every load.** It trades uplink, which is scarce, for CPU, which is not. For 20 reviews, level 3
  gave 13,369 B in 220 µs, and level 1 with a minimum match of 5 gave 13,663 B in 154 µs.

## Measurement errors

- A sleeping client made the server's core pay for waking it, 20% of its time. The client now busy-polls.
- With a fixed 14 s warm-up the popular workload gave 12,000 to 13,000 lookups/s, once rising from 10,000 to 26,000
  over three runs. A one-processor JVM has one optimizing compiler thread. Warm-up now uses several, in short
  runs, until they are nearly idle.
- Edits invalidate the mirror's cache while the peers take their turn, so its runs started with a backlog of
  misses. Each run now follows an unmeasured second.
- `page_bytes_vs_zstd` took the proof's size as the answer's minus a newly compressed section's. Bytes lost to poor
  compression thus counted as proof, and the ratio stayed near 1.00. The proof is now encoded separately; the ratio is still 1.00.
- On five cores of an overloaded machine, the 30 s limit ends the warm-up before the compiler is done. One such invocation
  gave 3,100 lookups/s with 30% of the core in the compiler. Another gave 760 and shed lookups; it was not profiled.
