# The phases of the extension's p99

**Problem.** With shields, modelled browsers had a p99 of 134 to 146 ms, but the real extension had 242, 240 and 206 (at `beebea46`, on a busy host). The target is 160.

**The limit is 120 ms** before any processing. About 3% of the lookups are cold and forwarded: TCP, TLS, the request and the forward are four round trips of 30 ms.

## Most of the gap was the benchmark's

The model's query had two ranges and the extension's three. Mirrors cache by query, so the model's 400 lookups/s warmed entries that the browsers never read. With equal queries, one run had a p99 of 167 ms,
and the model 135. The host was also quieter in that run, and the two causes were not separated. `test-vectors/extension-queries.json` now keeps the queries equal.

## Where the time goes

```sh
./finchpost bench browser --json --scenarios reference --warmup 40 --trace trace.jsonl
python3 experiments/extension-lookup/summarize_phases.py trace.jsonl
```

One run with 64 browsers and 160 mirrors on an idle machine of 32 cores, before the changes below. Cells are means in ms on the winning attempt's path, for the middle fifth of each class,
for the 30 lookups around the p99, and for the slowest 30 of 3,000. Their sums differ a little from the totals, since 6% of the lookups have no phases.

| Phase | Spent on | Warm | Cold | New | Around the p99 | Slowest 1% |
|---|---|---|---|---|---|---|
| The driver's call, and closing a cold client's connections | Benchmark | 1.6 | 5.1 | 1.5 | 2.3 | 1.6 |
| The page's message reaches the worker | Messaging | 2.7 | 2.7 | 2.6 | 2.8 | 2.6 |
| Query, selection and hedge delay | Script | 1.7 | 1.6 | 3.8 | 3.1 | 3.9 |
| Through the frame to the socket | Messaging | 2.4 | 2.5 | 3.9 | 3.9 | 3.8 |
| TCP | Network | | 31.3 | 31.3 | 31.2 | 54.0 |
| TLS | Network | | 33.4 | 33.4 | 33.3 | 56.1 |
| Request, any forward, and download | Network | 36.5 | 33.7 | 45.7 | 50.6 | 69.0 |
| From the socket to the worker | Messaging | 2.4 | 2.3 | 3.0 | 3.2 | 3.5 |
| Signature | Script | 0.5 | 0.5 | 1.2 | 0.9 | 1.0 |
| Decompression | Script | 0.2 | 0.3 | 0.7 | 0.5 | 0.5 |
| Hashing, and **the wait for a time proof** | Script; network | 1.5 | 1.7 | **25.0** | **19.5** | **33.7** |
| Verifying that proof | Script | | | 2.1 | 1.3 | 1.7 |
| The durable floor | Disk and messaging | 4.2 | 4.5 | 5.5 | 4.9 | 5.2 |
| Ending the search | Script | 1.0 | 0.9 | 3.3 | 2.5 | 3.7 |
| The reply reaches the page | Messaging | 2.3 | 2.2 | 1.8 | 2.4 | 3.0 |
| The driver's return | Benchmark | 3.3 | 3.7 | 2.0 | 2.5 | 3.2 |
| **Total** | | **60.2** | **126.3** | **166.6** | **165.0** | **242.8** |
| New clients; cold ones | | | | | 23; 7 | 29; 1 |

- **A typical lookup** waits 36 ms for the network, and spends 10 on messaging, 5 on scripts, 4 on the floor and 5 in the driver. Requests are simple GETs, without a CORS preflight.
- **The slowest 1% waited for others.** New clients waited for a time proof that a mirror relayed to the shield. The five slowest, 518 to 672 ms, were new too; the four of them with phases were answered in another region, as after a wrong time zone.
- **Contention** adds about 7 ms. With one lookup at a time, a warm one took 49 ms: 33 for the network, 3 in the driver and 13 in the browser, against 19 above.
  The fleet run kept 11.6 cores busy, 8.4 of them with the nodes, the emulated links and the model. A worker's thread was runnable but not running for 0.56 times as long as it ran (`sample_threads.py`).

## Changes

`compare-lookups.mts` lets variants take turns on one small cluster, on 18 cores of a busy machine. Each cell comes from about 25 to 125 lookups per variant.

| Change | Own gain | Kept |
|---|---|---|
| Ask the region's shield for the time directly, beside the lookup | New clients' p50 from 131 to 102 ms, simulated. Below in real browsers | Yes |
| Warm up with a whole sample answer | A restarted worker's proof from 3.3 to 2.0 ms; a new one's signature from 1.3 to 0.8 | Yes |
| Start probes and checks after the reply (`deferred-tasks.patch`) | 2 ms for a new client | No: further lookups can then precede the key-epoch check, which two tests forbid |
| Write the floor without reading it first | 0.8 ms | No: an update would no longer be atomic between two instances |
| One message per response, on one channel (`single-reply.patch`) | None: 49.9 against 49.4 ms | No |
| Write the diagnostics and read the clocks 50 ms after the reply | 0.7 ms, within the noise | No |
| V8's hint to compile the whole script at once | None | No |
| The benchmark: no clearing of the DNS cache where nodes have no names | Not measured; the two calls took 3.5 ms together | Yes, for both extensions |

**Wrong guess:** that the worker has a slow step. A profile of 50 warm lookups is flat: 0.4 ms of hashing, 0.2 of decoding, and no step above 0.8 ms.
The warm-up first ran once per client, and made tests with many clients miss a timeout. It now runs once per process.

## Results

**The benchmark's browsers did not trust the shields' certificates,** in every run before `fed4e74f`, the traced one included. It showed when the direct time request moved the model's new clients to 99 ms and left the real ones at 168.
On an idle machine of 32 cores, in ms and in the order of the runs; the first two rows alternated on one fleet:

| | p99 | New clients' p50 | p99 at 1% loss |
|---|---|---|---|
| The extension of `2724825a`, shields untrusted | 167, 175, 164 | 162, 162, 162 | |
| That of `1e1632ef`, shields untrusted | 250, 168, 170 | 170, 168, 167 | 238, 201 |
| **The same, shields trusted** | **154, 151, 151** | **133, 131, 130** | **198** |

The 250 was the fleet's first scenario, in which the model had 166; the virtual processors waited 507 s for the host in that command, and 26 s in the last row's. The last row did not alternate with the earlier extension, and was not traced.

**What stands in the way:** the 120 ms of a cold, forwarded lookup, and 20 to 30 ms in a dozen steps of which none exceeds 5. A browser does not tell a script that a connection has closed, so such a lookup races no second mirror.
Only a shorter handshake, as [HTTP/3](http3.md) has, removes a round trip. On the slow link the four round trips alone exceed the target.

## The badge

Medians of 15 page loads per variant, taking turns on the busy machine, in ms from the end of parsing to the laid-out badge:

| | Worker stopped | Connection closed too |
|---|---|---|
| Before | 40 | 63 |
| Build the overlay while the page is parsed, and load its fonts through a canvas | 16 | 55 |
| **Instead of the canvas, lay it out once while the page has no body** | **7** | **54** |

The layout also loads what the canvas does not. The measured variant laid out a sample; the product lays out its real overlay, at each change before the body exists.
With a closed connection the answer is later than the end of parsing: the request leaves 50 ms after the content script starts, the network takes 112, and the reply then waits for the page's own first layout.

## The origin's requests

From the counters of a fleet on 100 machines: 128 running mirrors, 8 shields and 17,130 lookups/s of the reference traffic, which is the peak of 114,000 active browsers.

| Class | Requests/s | With more browsers |
|---|---|---|
| Time | 320 | Constant. New clients' requests for the origin's proof already fill the shields' limit of 300 batches/s |
| Client | 9 to 11 | Not traced. No lookup attempt went to the origin |
| Feed and delegations; operations; writes | 160; 36; 21 | Not caused by browsers |

If the client class grows with the lookups, browsers cause 410 requests/s at 1M and 1,200 at 10M; if it does not, 330 at both. With 50 lookups/s of browsing traffic, it was 0 and the time class 0.4.
`bench network` now prints each class, as `origin_time_requests_per_s` and so on.

## The badge, before and after the early layout

One browser runs against 24 mirrors in two regions, with the same faults, every shard and no other load. Its directory has 1,400 entries. A script blocks the shop page
for 150 ms after its product metadata; the instant page has no such script. Samples are 1.2 s apart. Each run of `--scenarios badge --samples 21` ran beside one of the earlier extension, on 18 cores of a busy machine.

| State | Key | p50 in ms | Before the early layout | Target |
|---|---|---|---|---|
| Worker running | `running_badge_p50_ms` | 3, 32, 32 | 14, 44, 55 |  |
| Worker stopped | `stopped_badge_p50_ms` | 3, 16, 6 | 13, 32, 20 | 20 |
| Connection closed too | `closed_badge_p50_ms` | 3, 13, 14 | 14, 23, 26 | 20 |
| Worker stopped, on the instant page | `instant_stopped_badge_p50_ms` | 80, 162, 148 | 77, 125, 136 |  |
| Browser restarted, 7 samples | `restarted_badge_p50_ms` | 120, 141, 154 | 113, 130, 128 |  |

The last two rows are slower in every pair, for an untraced reason: the earlier extension also lacks the larger warm-up, sellers and private lookups.
