# The lookup's tail latency

## Problem

With 28% of the mirrors silent or faulty, a client that picks one at random waits for a timeout more than
once in four. The p99 may be only 1.25 times that of a healthy fleet. Current figures and the round-trip
roofline are in [docs/performance/network.md](../docs/performance/network.md).

The roofline shows how little room there is. New clients far from an origin node use 0.75 of the one
percent, so faults may slow only one lookup in 400.

## Each mechanism's own gain

`finchpost bench client-policy --edit-rate 20 --warmup 10 --duration 14`, on one fleet of 160 mirrors with
the reference faults and a quiet 32-core machine. Each row is one run of about 14,000 lookups. The p99 lies
on a steep part of the distribution, so a difference of 20 ms means nothing.

| Change from the default | p99 | p99.9 | Warm p99 | Bytes per lookup | Handshakes per lookup |
|---|---|---|---|---|---|
| None | 153 | 323 | 78 | 10,680 | 0.240 |
| No hedges | 246 | 490 | 183 | 10,350 | 0.225 |
| New clients race 1 mirror per region, not 2 | 221 | 445 | 87 | 10,230 | 0.234 |
| New clients are told their region | 129 | 248 | 73 | 10,700 | 0.236 |
| Cold clients ask 1 mirror, not 2 | 141 | 323 | 73 | 9,891 | 0.145 |
| Cold clients ask 3 mirrors | 153 | 325 | 78 | 11,580 | 0.335 |

- Hedging and the second racer per region each remove 70 to 90 ms for 3 to 4% more bytes. Racing 16
  mirrors costs no more handshakes than knowing the region, because distant attempts are cancelled before
  TCP connects. A browser may complete them.
- **Racing on a cold connection gained nothing here**, against our expectation, and costs 8% of the bytes
  and 40% of the handshakes. In this benchmark a preferred mirror almost never fails between two lookups.
  A real client returns after hours, when its mirror is offline with a probability of up to 20%: 2% of all
  lookups would wait for a hedge. The race is therefore kept only for a client that has had no answer for 15 minutes.

## The cold race, simulated

`scripts/simulate-selection steady` ([failover.md](failover.md#a-fifth-schedule-from-a-simulation)), about 100,000
lookups per row. Runs of nearly equal policies differ by 10 ms.

| Change, cumulative | p99 | Over 240 ms | Connects per lookup | Handshakes per lookup | Over 240 ms, of clients that return after an hour |
|---|---|---|---|---|---|
| Release 0.1.0 | 192 | 0.91% | 0.55 | 0.220 | 6.2% |
| Hedge when a handshake is overdue, not when the response is | 176 | 0.78% | 0.52 | 0.217 | 3.7% |
| Ask 1 mirror if one answered in the last 15 minutes | 194 | 0.84% | 0.44 | 0.136 | 4.0% |
| The [overload rules](admission-control.md#shedding-that-sustained-an-overload) | 201 | 0.86% | 0.44 | 0.135 | 4.4% |

So the steady p99 did not improve: the second racer had also hidden slow holders, which was worth about 20 ms in this
model and nothing in the real run above. We prefer 38% fewer handshakes, because CPU queueing sets the tail on one-core
mirrors. `--cold-race 2` restores the race. **The benchmark's cold clients all had an answer seconds earlier**, so real
traffic, in which many return later, saves less.

The 240 ms step cannot be lowered by the client. The nonce can leave only after TCP and TLS (60 ms), and must reach
a distant origin node and return (180 ms). Skipping the proof when the device's clock agrees with the root would let
a slow clock accept a frozen mirror.

## What the first distributions showed

- **Wrong regions.** 10 of 369 new clients adopted a distant region, because both nearby racers were silent
  and the hedges went to arbitrary regions. They stayed, so 1.8% of lookups crossed regions: the p99 was 248 ms
  and the warm p99 185 ms (120 mirrors, busy machine). Now the first hedge covers every region, the first
  handshake decides, and a slow race must be confirmed. The next run had 186 and 90 ms, but also 160 mirrors.
- **A shard without a working holder in one region** added 150 ms to 3% of that region's lookups. Fifteen
  mirrors per region at a quarter each are too few, so the benchmark has 20.
- **JIT compilation.** The mirrors' C2 threads used 1.4 to 3.5 cores during their first minute, so the warm-up is 60 s.
- **A generator error.** It counted a lookup as warm while the same client was still connecting.

## The fleet's warm p99

It was 189 ms on 704 one-core mirrors. **We blamed queueing on two busy cores, and were wrong.** The cold p99 of 493 ms was the
clue: three distant round trips and one forward. Half of that fleet was offline, and the same condition gave 183 and 487 ms in the
simulation, which has no CPU cost. A new client's three nearby candidates were all silent one time in eight. The confirming race failed
one time in four, and used the distant winner's latency for its threshold and hedges. Such a client stayed for a day.

Now a race is slow above a fixed round trip of 100 ms, it takes four slow races to adopt a region, and a race without a handshake
has a second hedge. Probes of the own region start 0.5 s apart instead of 10 s. We did not measure these separately.

Both clients ran at the same time against one real fleet: 40 one-core mirrors of 80 listed, with an eighth of the data each, and a
second region like it on two hosts. 126,000 lookups each, in 49 s:

| Client | Answered in the other region | p99 | Warm p99 | Cold p99 |
|---|---|---|---|---|
| Release 0.2.0 | 1.36% | 175 | 154 | 454 |
| New | 0.26% | 156 | 94 | 169 |

The window omits the 10 s before it, in which a command that we ran on every host stalled all mirrors for 2 s (with them, the warm p99 is about
300 ms for both clients), and the last second, in which the shutdown failed one lookup.

### What remains, on one core

We logged every search, slow forward, late timer and collector pause on 12 one-core mirrors at 134 lookups/s, in their second minute of load.
The warm p99 was 87 ms, and 78 ms on other hosts, against 60 ms for a forwarded lookup's round trips.

- **Version switches.** Two thirds of the warm lookups above 85 ms ended in the same 300 ms of each second. A root travels with a later version's
  data, so at one moment every mirror applies a version, loses its hottest cache entries (30% more forwards), and most often collects garbage
  (a median pause of 9 ms).
- **Not causes:** in the samples that we read, no slow forward waited for a faulty holder, and hedges rarely won, since all holders are busy at that moment.
- **The process's 33% of the core:** event loop 14, JIT compilers 11, store reads and compression 5, sync 1.6, collector 0.7. The loop handles
  330 requests in and out and 23 handshakes a second for those 134 lookups, and its profile is flat. The tunnel and the hypervisor take another 22.

Releasing roots half an interval after the data would separate two of the three costs, for twice the announcements. We did not build it, because the target is met.

## The cold median

`bench network` had a cold p50 of 112 ms in release 0.1.0 and 126 ms in 0.2.0. **The cause is the narrower cold race.** Just over half of the lookups are
forwarded, so one mirror's median has four round trips. Of two mirrors, one more often holds the answer, which makes it three.
On 20 mirrors of a busy machine, `--cold-race 1` gave 138 ms and `--cold-race 2` gave 114 ms, with p99s of 150 and 154 ms (one run each).
With an eighth of the data per mirror and half of them offline, both gave 125 ms. We keep the 38% fewer handshakes.

Not built: TCP Fast Open or QUIC would remove one round trip from cold and new clients.
