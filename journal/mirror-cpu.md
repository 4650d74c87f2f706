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

## Not done

- **X25519 instead of the hybrid post-quantum key exchange.** The hybrid is 20% of a cold lookup, of which X25519 is
  about a third. Lookups reveal browsing, and a mirror sees 13 handshakes a second, so it stays. The benchmark's
  client offers only X25519, because nginx here has nothing else.
- **A lower compression level.** It trades uplink, which is scarce, for CPU, which is not. For 20 reviews, level 3
  gave 13,369 B in 220 µs, and level 1 with a minimum match of 5 gave 13,663 B in 154 µs.

## Measurement errors

- A sleeping client made the server's core pay for waking it, 20% of its time. The client now busy-polls.
- With a fixed 14 s warm-up the popular workload gave 12,000 to 13,000 lookups/s, once rising from 10,000 to 26,000
  over three runs. A one-processor JVM has one optimizing compiler thread. Warm-up now uses several, in short
  runs, until they are nearly idle.
- Edits invalidate the mirror's cache while the peers take their turn, so its runs started with a backlog of
  misses. Each run now follows an unmeasured second.
