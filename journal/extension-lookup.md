# Where the extension's lookup spends its time

## Problem

A warm lookup took 98 ms against a target of 50, and its p99 at 1% loss was 299 ms against 140. The roofline is one round trip of 30 ms.
The [TCP settings](http3.md#tcp-settings) removed one round trip; `bench browser` then gave 53 and 220 ms (one run).

```sh
cd web  # MODES=stopped stops the worker before each sample; MODES=warm-shop opens a shop page.
../finchpost emulate-network --default-region 1 -- npx tsx ../experiments/extension-lookup/trace-phases.mts CHECKOUT...
```

The script wraps the browser's APIs with timers, and lets variants take turns on one cluster. Medians of 40 to 150 samples repeat
within about 0.5 ms. Earlier comparisons of whole page loads on a busy machine could not resolve a gain of 5 ms.

## First pass: the worker

| ms | Warm | Worker stopped |
|---|---|---|
| The page's message reaches the worker | 1.8 | 23.6 |
| Loading state, and starting the search | 0.9 | 13.1 |
| `fetch`: the round trip, the network service and the mirror | 38.0 | 37.6 |
| Body and signature | 0.8 | 2.2 |
| Decompression and proof | 1.1 | 9.9 |
| Lock, and the durable write of the floor | 4.3 | 5.2 |
| Reply | 1.8 | 1.8 |
| Total | 48.7 | 93.4 |

| Change | Own gain | Kept |
|---|---|---|
| Decode a sample zstd frame when the client opens; V8 compiles WebAssembly lazily | First proof 8.6 to 6.2 ms | Yes |
| Also hash 64 KB | 6.2 to 3.1 ms. Without the frame it had shown no clear gain | Yes |
| Commit the IndexedDB transaction explicitly (`early-commit.patch`) | 0.5 ms, within the noise | No |
| With requests sent from a credentialless frame, which added 3.9 ms: messages instead of a transferred stream (`chunk-messages.patch`) | 1.3 and 0.6 ms in two runs, for flow control of our own | No |

## Second pass: the page

On a page without a blocking script, the badge came 80 ms after parsing: settings 12, building the badge and messaging 8, `fetch` 37,
verification 10, commit 6, reply and rendering 7. The warm-up makes that 74. The worker's start is hidden behind the navigation.

Reading the settings when the content script starts (`early-settings.patch`) gained nothing, and neither did letting the worker read them
(`extension-start/prefetch.patch`). The read took about 10 ms wherever it began, so the page's own thread is not the delay, as we had guessed.

## Lost requests

At 1% loss, one request in a hundred is lost, so that case is the p99. A browser's kernel waits over 200 ms unless a later packet reveals
the gap. The tail probe is that packet, and its time sets the result. One run per cell, each column's runs at the same time:

| Tail probe, ms | Chromium, 1,200 lookups: p99; maximum | Java client: p99; warm p99 |
|---|---|---|
| None | | 178; 153 |
| After twice the median response time plus 15 ms | 192; 330 | 227; 214 |
| After the least response time plus 15 ms | **142; 187** | **159; 110** |

The Java column is `bench network --regions 1 --mirrors 20 --mirror-coverage 0.25 --origins 1 --records 20000 --rate 500 --edit-rate 20
--warmup 15 --duration 15 --seed 2`. In an earlier round with a warm-up of 6 s, the generator stalled in the first two rows, and the third gave 166; 109.

**The late probe was worse than none** for the Java client, whose kernel retransmits after about 90 ms. Probably the probe restarts that timer
just before it expires; we did not trace the packets. The early probe costs one small request for each forwarded lookup.
We first blamed delayed acknowledgements, but limiting them to 8 ms (`experiments/http3/short-ack-delay.patch`) left the warm p99 at 214 ms, against 211.

## Result

At commit `ab06fdac`, which has the credentialless frame and still the late probe, three runs gave a warm p50 of 52 ms and a lossy p99 of 179, 199 and 200 ms.
The first badge after a browser restart rose from 108 ms (one run) to 164 to 171 ms. We suspect the frame, which must load before the first request, but did not isolate it.

## Third pass: the frame, the floor and the reply

With [64 real browsers](browser-benchmark.md), the extension was about 34 ms slower than the model, which alone would miss a p99 of 160 ms. The frame and a store that is safe
among paused tabs had each been added since the first pass. These are medians of 15 samples, with both variants taking turns on 4 cores of a busy machine.

| Warm worker, ms | Before | After | Change |
|---|---|---|---|
| The page's message reaches the worker | 3.4 | 3.2 | |
| Until the frame calls `fetch` | 5.0 | 2.2 | One channel to the frame. Each request had searched for the document and passed through it |
| `fetch`, with a round trip of 30 | 43.1 | 43.6 | |
| Body and signature | 2.6 | 1.8 | Chunks as messages, with a window of 64 KiB, instead of a transferred stream |
| Proof | 1.5 | 2.4 | |
| The durable floor, until the reply | 11.1 | 5.1 | `WorkerStateStore`: one transaction, instead of a Web Lock and three. The clock reading, the diagnostics and the broadcast follow the reply |
| Reply | 2.6 | 2.4 | |
| **Total; outside `fetch`** | **69.3; 26.2** | **60.7; 17.1** | |

A new client gains less: the time before its first `fetch` fell from 18.9 to 15.7 ms, and that after its time proof has verified from 23.2 to 19.6.
That run had no delegated proof yet. A profile of 10 new clients with shields shows only cold code: 9.8 ms in the first verification, of which zstd takes 2.8, 1.6 ms in the first URL parse,
and 2.4 ms in aborting the losers.

| Not done | Why |
|---|---|
| Connect to a mirror when a navigation starts | Other pages must cause no request |
| Reply before the floor is durable, or with relaxed durability | A power loss could then lower the floor |
| Write the floor while the proof is checked | A floor that no lookup has returned can exclude the only honest node |
| Store "the floor may be rising" during the round trip, and the floor after the reply | It would hide about 4 ms. After a crash the client would need a root signed since, which an origin outage denies |

### Opening a client with 14,000 mirrors

`experiments/extension-lookup/open-client.mts 14000 OLD NEW` times a new Node process from the embedded text to an open client, on the same busy machine. Medians of 11, in ms:

| | No state | With its region's entries stored |
|---|---|---|
| Before | 147 to 161 | 153 to 159 |
| Build the directory once, and store only the entries that differ from the configuration | 45 | 47 |
| Also embed the mirrors as columns | 42 | 51 |
| **Instead, one text per region, decoded on demand** | **11** | **14** |

**A wrong guess:** that parsing JSON was the cost. Columns gained nothing, because the time went to allocating 14,000 objects and indexing them by URL.
Now a known mirror is found by a text search, and a draw decodes one region. A failover to other regions, a scan, a directory refresh and a key-epoch check without shields decode all.

### Page parsed to badge

The target of 20 ms is still missed on the busy machine. With a running worker the answer arrives 80 ms before parsing ends, so the lookup is not the cause: the badge follows after 22 ms (30 before, within the noise).
Building the host and the overlay takes 10 ms, and the first layout, which includes the page's own, 12. With a closed connection the answer arrives as parsing ends, waits 30 ms for the page's thread, and the badge follows after 55 ms (65 before).

The [fourth pass](extension-phases.md) moved that work before the end of parsing.
