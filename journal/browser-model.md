# Measuring a browser's lookup with Java clients

## The problem

`bench network` reported a p99 of 159 to 161 ms for release 0.6.0, but it ran the Java client's policy. That client races two mirrors in every region,
and the first TCP handshake cancels the other regions. A browser sees no handshake and pays for every one that it starts, so the extension races one mirror in four regions.
The policy simulator put that policy at 609 ms. Nothing had measured it on real sockets and nodes.

The roofline is 120 ms: about 5% of the lookups need a handshake (two round trips of 30 ms), the request, and one forward.

## Options

| Option | Verdict |
|---|---|
| Real Chromiums for the whole load | A p99 at 1,000 lookups/s needs thousands of clients. `bench browser` runs real ones as a check of the model |
| The TypeScript client in Node | Node's `fetch` is no browser's either, and the answer checker is in Java. Not tried |
| The Java client with a browser's parameters and transport | Chosen. Both clients make the same decisions, which `decisions.json` tests. It costs 1.2 to 1.9 ms of CPU time per lookup |

## The model

| Part | What it changes |
|---|---|
| `PolicyParameters.BROWSER`, which a test compares with TypeScript's | A new client's race misses its own region half of the time, and probes find it slowly |
| No `Connected` event, and `isConnected` is false | No race is narrowed to one region. The key-epoch check opens a new connection instead of reusing a loser's |
| Preflights, which the Java client now sends if its parameters ask for them | From a lookup's third pending attempt, a new connection costs one more round trip |
| A cancelled request completes its TCP and TLS handshakes, and is not sent | More handshakes, and more open connections for later failovers |
| A request that was sent is never reset | The loser's answer counts in full. Chromium does send a reset, but it normally arrives after the mirror has written the answer |
| 256 connections, which close after the nodes' 10 idle minutes; the Java client keeps 3 | Up to 2,000 clients fit into 20,000 descriptors. A generator near its limit now invalidates the run |
| The kernel's 200 ms retransmission timeout on the client's side, not 50 ms | A lost request costs 150 ms more |
| One address per client, also for a replacement | No client inherits another's rate limit |
| A time zone, wrong for 10% | Nothing yet. Only `bench client-policy --variants time_zone_region` reads it |
| Uplinks of 40 and 100 Mbit/s | A few refusals at most: 3 in one browsing run, whose log was read |
| Raft on links of 150 ms | The write p99 is 1.2 to 1.3 s, against 1.0 s in 0.5.0's runs |

Error kinds needed no work: the Java client already maps every transport failure to one kind. Not modelled: DNS, Chromium's second connection attempt after 250 ms,
its larger ClientHello, its 135 s of SYN retransmissions (the policy's own limit accounts for them), and the extension's processing time.

**The parts were not measured one at a time,** so the second column is reasoning where it has no number. Together, against the Java client of 0.6.0, in three runs of each that did not alternate:

| | Java | Browser |
|---|---|---|
| p50; p99 | 35 to 36; 159 to 161 ms | 41 to 46; 611 ms |
| Warm p99 | 98 to 102 ms | 186 to 187 ms |
| p99 at 1% loss | 248 ms | 640 to 656 ms |
| Handshakes; bytes per lookup | 0.22 to 0.23; 10.2 to 10.3 KB | 0.31; 11.5 to 11.8 KB |

The trace attributes the p99 to the first two parts: 98% or more of the slowest 1% are new clients whose winner is in another region. A tenth of all answers come from another region.

**Raft's delay.** gRPC's sockets bind no address, so they bypassed the relay. Binding them would have changed the product for a benchmark. A routing rule on the destination port
gives them a source in an empty region instead. Two origin nodes of one region, as in the peak preset, are therefore 150 ms apart too.

## Checks of the model

The simulator, which shares only the policy with this model, had a p99 of 609 ms, 618 at 1% loss and 6,109 with the origin down. The model has 611, 640 to 656, and 5,939 to 6,118.

In one trial of `bench browser`, 3,250 lookups of the real extension ran beside the model's, with the cores 65% busy:

| p50; p99, in ms | Extension | Model |
|---|---|---|
| All | 95; 662 | 64; 666 |
| Warm | 91; 270 | 43; 208 |
| Cold | 162; 547 | 118; 518 |
| New | 669; 928 | 653; 934 |

The p99 agrees. The warm and cold lookups of the extension were 29 to 62 ms slower, which is more than its 15 ms of processing. The browsers competed for processors in that trial,
and the model's own p50 was 20 ms above its usual value. [extension.md](../docs/performance/extension.md) has the current comparison.

## Browsing traffic

A median gap of 60 s with a heavy tail would need over 100,000 clients with open sockets for 1,000 lookups/s, and hours of warm-up. So the generator skips the gaps.

The first idea was to advance the client's `DeviceClock`. That cannot work: the bound on the present advances with it, and every real root has expired after 300 skipped seconds.
`ClientBuilder.skippedTime` therefore advances only the timers of selection, the directory and the key-epoch check. `BrowserDevice` ages the time proof itself. After 22 minutes it makes
the two clocks diverge, which voids the proof. After 270 s it sends the background renewal, as one request. A change of those two limits in the clients must be repeated there.
(The proofs have since been [aged by the real rules](delegated-time.md#the-browser-model).) Clients take turns, so each has about 2 real seconds for its background requests. The version floor is as recent as that, unlike a real browser's.

**Open: the model and the simulator disagree here,** with a p99 of 486 and 490 ms against 268. All of the model's slowest 1% are cold lookups in another region.
That share was 13% after a warm-up of 50 s (about 13 lookups per client; p99 890 ms, on a machine that delivered 10% of the packets late), and 9 to 10% after 120 s (about 40 lookups).
The simulator warmed up for 12 hours, and its mirrors came and went. One untested explanation is in the policy: after 170 s it assumes that a connection is closed, and divides the response time by three.
A connection lasts 10 minutes, so a region at 150 ms can measure 50 ms, which counts as nearby and defers the probes.

## Figures with the policy of release 0.6.0

Commit 093ebec3, whose clients have the policy of release 0.6.0, on an otherwise idle machine. Cells list seeds 1, 2 and 3; browsing has seeds 2 and 3.
Waits are in ms, with a resolution of 1%, and misses are bold. No answer was wrong and no lookup failed. The relay delivered 1 to 3% of the packets over 2 ms late.

| Figure | Default | Peak | Browsing | Target |
|---|---|---|---|---|
| `p99_ms` | **611, 611, 611** | **162, 186, 188** | **486, 490** | 150 |
| `p50_ms` | 44, 41, **45.5** | 35, 35, 35 | 36, 38 | 45 |
| `p999_ms` | 797, 797, 800 | 1,165, 1,165, 1,165 | 611, 614 | |
| `warm_p99_ms` | 186, 186, 187 | 104, 156, 158 | 185, 186 | |
| `cold_p99_ms` | 493, 493, 493 | 178, 461, 461 | 608, 611 | |
| `new_p50_ms` | 611, 611, 611 | 137, 137, 138 | | |
| `new_p99_ms` | 1,408, 1,408, 1,677 | 1,664, 1,651, 1,664 | | |
| `lossy_p99_ms` | **640, 656, 646** | **283, 325, 341** | | 200 |
| `bytes_per_lookup`, in KB, with TLS and lost races | 11.5, 11.7, 11.8 | 10.5, 10.6, 10.4 | 19.6, 19.8 | |
| `handshakes_per_lookup` | 0.31, 0.31, 0.31 | 0.20, 0.20, 0.20 | 1.42, 1.43 | |
| `remote_share`: answered in another region | 9.9, 9.3, 10.3% | 0.7, 2.9, 3.2% | 8.6, 9.9% | |
| `local_ratio` | 63, 63, 63% | 74, 74, 74% | 72, 71% | 72% at peak |
| `origin_stream_copies` | **12.9, 12.6, 12.4** | 4.6, 4.6, 4.4 | **13.4, 13.6** | 10 |
| `visibility_p99_s` | 2.6, 2.6, 2.6 | 2.3, 2.4, 2.4 | 2.5, 2.5 | 5 |
| `write_p99_ms` | 1,235, 1,265, 1,208 | 1,295, 1,289, 1,238 | 1,209, 1,428 | |
| `origin_outage_p99_ms` | **6,118, 5,939, 6,118** | | | 200 |
| `half_fleet_worst_10s_p99_ms` | **1,805, 1,766, 1,766** | | | 1,200 |
| `half_fleet_worst_10s_origin_share` | **0.43**, 0.03, 0.08% | | | 0.1% |

- **The peak's p99 is low because it has two regions.** A new browser races four, so it always asks its own. Of eight, it misses its own half of the time.
- **The origin outage assumes that new clients may use the [fallback](../docs/design/time.md#the-fallback).** An extension has a stored proof from its installation. One that is installed during the outage gets no answer.
- **Browsing clients were still finding their region,** after about 40 lookups each. A third run, with `--warmup 50` and 10% of its packets late, had a p99 of 890 ms and 13% remote answers.
  Of the extra handshakes and bytes, only the totals are measured.

Not measured with these clients: `--profile java`, `two_regions`, `alternate_mirrors`, and the two peers that run without `--no-peers`: an unverified
central API (`p99_vs_central`) and the fleet without faults (`p99_vs_no_faults`). The Java client of release 0.6.0 had a p99 of 159, 161 and 160 ms
on the default fleet, without uplink limits or Raft delay.

### The slowest 1%

The `tail_*_share` figures attribute each wait to causes, from the times of the winning attempt. A lookup can have several. Cells are ranges over the runs.

| Cause | All lookups, default | Slowest 1%: default | At 1% loss | Peak | Browsing |
|---|---|---|---|---|---|
| `new_client` | 2% | 98 to 100% | 85 to 86% | 51 to 66% | 0 |
| `handshake`: the winner had no connection | 12% | 100% | 97 to 99% | 74 to 84% | 100% |
| `remote`: the winner is in another region | 9 to 10% | 99 to 100% | 97 to 98% | 52 to 86% | 100% |
| `time_proof`: the verified answer waited for one | 2% | 92 to 93% | 77 to 86% | 44 to 58% | 82 to 83% |
| `hedge`: the winner was asked after the first round | 2% | 4 to 5% | 12 to 14% | 19 to 20% | 0 |
| `slow_response`: a forward, a queue or a lost packet | 38% | 82 to 90% | 94 to 99% | 49 to 63% | 29 to 32% |

**The bottleneck is a client that does not know its region.** It spends three round trips of 150 ms on a distant mirror's handshake and answer, and a fourth on its time proof.
In the right region, a lookup needs these times:

| Round-trip roofline | Held or cached | Forwarded in the region | Measured p50, default |
|---|---|---|---|
| Warm | 30 ms | 60 ms | 35 ms |
| Cold | 90 ms | 120 ms | 99 to 100 ms |
| New, with an origin node in the region; without | 120 ms; 240 ms | The same | 611 ms |
