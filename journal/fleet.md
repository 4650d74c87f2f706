# Running the fleet on separate machines

## Problem

One machine can run 1,400 mirrors, but not at 150,000 lookups/s, and not with real sockets between
hosts. We worked up from 56 mirror processes. Most steps failed first, each for another reason.
These runs used releases up to 0.5.0; [full-fleet.md](full-fleet.md) has the later ones.

| Fleet | Load | Result | Cause |
|---|---|---|---|
| 56, seven JVMs per 2 vCPUs | 6,000/s | 0.07% answered; 29 attempts per lookup | Saturated mirrors did not shed, and clients hedged without bound |
| The same | 1,400/s | 77% answered; 42 attempts per lookup | The generator ran out of file descriptors |
| The same | 300/s | p99 132 ms | |
| 56, nine JVMs per 8 vCPUs | 6,000/s | p99 143 ms | |
| The same | 12,000, 18,000, 24,000/s | 91%, 68%, 39% answered | Uplinks full; 1.5 handshakes per lookup at 12,000/s; mirrors sent 48 of 40 Mbit/s |
| 1,400, 6M records | 150,000/s | 8% answered, on the half of the load hosts whose results we have | The generators collapsed in their ramp |
| 140 | 15,000 to 30,000/s | All answered | |
| 1,400, 2M records | 150,000/s | p99 288 ms | One shard never finished seeding |
| 350, 2M records, after the seeding fix | 37,500/s | p99 154 ms | |
| 24 on one-core hosts | 3,200/s | p99 774 ms; 159 ms four minutes later | Young JVMs saturated their cores, and shedding added handshakes |
| 64, one per core | 8,600/s | 69% answered | Three of nine load hosts, at 357 lookups/s per core, never recovered from saturation |
| 704 on one-core hosts | 94,300/s | p99 258 ms | |

The first ten rows ran release 0.1.0 or earlier commits.

## 1,400 mirrors with release 0.1.0

| 256 machines, 150,000 lookups/s | Steady, 40 s | Leader and one region lost, 30 s |
|---|---|---|
| Answered within 10 s | 100% | 99.71%; 12,882 failed |
| p99; of the worst 10 s | 288 ms; 451 ms | 1.9 s; 4.6 s |
| p99 of warm, cold and new clients | 226, 493, 534 ms | |

The origin sent 7.7 copies of the edit stream, the leader's death paused writes for 3.6 s, and the history
checker passed. Resident memory reached 541 MiB. 1.8% of lookups were forwarded to the origin, for the shard
that had not seeded. The lost region's load hosts were 94 to 98% busy, so later runs give that region twice
the load hosts. The fall from 4.6 s to 723 ms therefore mixes that change with the client's.

140 mirrors with 6/16 of the data each, on multi-core hosts, had a p99 of 168, 248 and 256 ms at 1, 1.5 and
2 times their share of peak, and a warm p99 of 83, 142 and 160 ms. Their uplinks were then 80% full.

## What we learned

**We guessed that the second collapse was the mirrors' CPU again.** The clients counted 1.1M failed
attempts, but all mirrors together had seen about 100,000 requests. Each simulated client kept a
connection to every mirror that it had ever hedged to, and 700 clients times 29 mirrors is the descriptor
limit. A client now keeps three idle connections, and `load report` names the causes of failed attempts.

**Overload fed itself through handshakes.** A shed request sent its client to a new mirror, whose
certificate used the same full uplink. Mirrors now close connections before TLS when their uplink is
saturated, and clients retry a busy mirror on the open connection. Before both changes, 56 mirrors failed
at twice their share of peak; after them, 140 mirrors answered everything at twice theirs. The two fleets
also differ in coverage and data size, so this does not isolate the gain.

**Seeding in timed waves did not scale.** With 1,120 empty mirrors, the origin sent nearly every top tree
itself (over 16 GB), and after 110 s only 1% of the mirrors had their shard. Finishing took seven minutes,
with the uplink caps lifted by hand. With the pipeline of `journal/repair.md`, 70% of a sample had
synced after about 90 s with the caps in place, on a third of the data.

**The generator's ramp was not the reference traffic.** It grew the population faster than the rate, so
nearly every early lookup came from a new client, which races 16 handshakes. The population now grows
only through the 2% of lookups that are from new clients. We lost that run's write log, so its answers
were verified by the clients but never compared with the expected data.

**A huge, busy bucket stalled seeding.** In the last run we started the load before the slowest shard was
ready. Its holders had everything except the largest company's bucket, which changed in every version,
and kept asking peers that did not have it either. The few ready holders were saturated by forwarded
lookups, and shed repair requests first. `journal/repair.md` has the fix; the 1,400-mirror figures
predate it. With the fix and the same data, all 279 running mirrors of a 350-mirror fleet had synced
when the measurement began. We did not run that size without the fix.

**Our power-loss test first tested itself.** After the power was cut, no mirror came back: their
configuration files had been copied without fsync, and were empty. With those files restored, all 56
restarted from their unsynced stores within 33 s, and the history checker passed.

**Sharing cores had hidden the small mirror's tail.** Six mirrors on six cores lend each other idle time;
one mirror on one core queues behind its own compiler. See `journal/small-mirror.md`.

**We planned 1,000 machines and ran 766.** Starting them took longer than estimated, and the last 208 mirror
hosts would have left no machine time for the measurement. Their 416 mirrors stayed in the directory as
offline ones. The first 248 mirrors seeded from the origin in about 100 s.

## Release 0.2.0 on 24 one-core mirrors

Its first run had a p99 of 148 ms, 162 ms, 1.7 s and 3.8 s at 1, 1.5, 2 and 3 times its share, and a warm p99 of 106 ms at 1x. At 3x the origin answered 43%,
and we recorded 4 Mbit/s of useful output per mirror. [admission-control.md](admission-control.md#congestion-collapse-on-one-core-hosts) has the causes,
and [tail-latency.md](tail-latency.md#the-fleets-warm-p99) those of the warm p99.

## The busiest uplink

On 766 machines, a region's busiest mirror sent 27.6 Mbit/s against a mean of 18.4 and a target of 25. We suspected uneven selection, by clients or among holders.
`experiments/uplink-spread/model.py` draws 300 regions with that mean. It assumes equally popular shards, and that forwarded sections are a third of the bytes.
The busiest mirror's modelled Mbit/s, as median and 90th percentile:

| Selection | Half offline, as in that run | A fifth offline, as in the target |
|---|---|---|
| Clients at random, three warm holders per shard: the present one | 27.3; 41.2 | 23.8; 26.1 |
| Clients spread exactly evenly | 27.1; 41.8 | 22.5; 24.8 |
| Every holder is used | 27.8; 41.5 | 23.3; 25.6 |

The model matches the measurement, and neither selection matters in it. The cause is the shard with the fewest running holders: about 2 of its 11 when half
of the fleet is offline. Only forwarding to another region, at 120 ms more, or moving shards would relieve them, and they are still below their cap.
We changed nothing. With a fifth offline the model's median meets the target, which no run has confirmed.

## 40 one-core mirrors, half of the fleet offline

One region has 80 listed mirrors, of which 40 run and 4 of those are faulty. Each holds 1/8 of 400,000 records behind a 40 Mbit/s cap.
A second such region, 150 ms away, shares two hosts. There is one origin node, with 300 edits/s. Of the 5,360 lookups/s, 2,570 are from the
current client and are reported here, for 49 s; the [journal](tail-latency.md#the-fleets-warm-p99) has the rest, and the choice of that window.

| p50 | p99 | Warm p99 | Cold p99 | New p99 | Answered by the origin | Failed or wrong |
|---|---|---|---|---|---|---|
| 63 ms | 156 ms (target 300) | 94 ms (target 100) | 169 ms | 928 ms | 0.013% | 0 |

## 766 machines

This size was run only with **release 0.2.0**.

| | |
|---|---|
| Machines | 704 mirror hosts of one core and 4 GiB, 5 origin hosts of 6 cores, 54 load hosts of 8, and 3 for the writer, the history recorder and probes |
| Network | 8 regions, five with an origin node; round trips of 30 ms inside a region and 150 ms between regions, Raft included; TLS |
| Mirrors | 1,400 in the directory, of which **704 ran**, one per host, from the package. A tenth of those were faulty, churn included. Each held 1/16 of the data behind a 40 Mbit/s cap |
| Traffic | The [reference traffic](../docs/performance/network.md) at 134 lookups/s per running mirror, **94,300/s** in all, and 300 edits/s, after a 90 s ramp. Every answer was verified, and compared with the expected data |
| **Scaled down** | Half of the mirrors were offline instead of a fifth, with the load reduced to match. 2M records in 2^18 buckets, at full value sizes |

| | Steady, 40 s | Leader and one region lost, 25 s | Target |
|---|---|---|---|
| Lookups | 3,770,761 | 2,361,780 | |
| Wrong answers | 0 | 0 | 0 |
| Answered within 10 s | 100% | 100% | 99.99% |
| p50 | 64 ms | 66 ms | |
| p99 | 258 ms | 525 ms | 300 ms when steady |
| p99 of the worst 10 s | 288 ms | 723 ms | 1 s with a region lost |
| p99 of warm, cold and new clients | **189**, 493, 685 ms | 267, 576, 739 ms | 100 ms warm, when steady |
| Lookups that the origin answered, worst 10 s | 0.001% | **0.107%** | 0.1% |
| Acknowledgement p99; every edit was acknowledged | 1.6 s | 3.9 s | 2 s when steady |
| Origin sync egress | 8.9 copies | | 10 |
| Bytes received per lookup, handshakes included | 10.5 KB | 10.5 KB | |

The history checker recorded 95 s of its own workload across both windows, and every promise held. In one
region, over the steady window:

- A mirror host was 58% busy. The mirror's process took 32%, and at most 479 MiB (target 512).
- A mirror sent 18.4 Mbit/s on average (target 25), and the busiest **27.6**. A [model](#the-busiest-uplink)
  attributes that to the shard with the fewest running holders, and projects 24 with a fifth of the mirrors offline.
- A version's data arrived after 1.0 s on average, and always within the root's 2 s delay.

The warm p99 and the origin's share missed their targets. The [simulation](../docs/performance/client.md) reproduces both with that release's client,
and the current client corrects their causes, but it has not run at this size.

## The load at which a small fleet breaks

24 mirrors on one-core hosts in one region, two of them faulty, each with a quarter of 400,000 records.
There is one origin node. Each row is 30 s. No lookup failed and no answer was wrong.

| Lookups/s | Share of peak | p50 | p99 | Warm p99 | Mirror hosts busy | Answered by mirrors | Response bodies per mirror | Answered by the origin |
|---|---|---|---|---|---|---|---|---|
| 3,200 | 1x | 60 ms | 138 ms | 94 ms | 59% | 3,220/s | 17 Mbit/s | 0 |
| 6,400 | 2x | 61 ms | 226 ms | 197 ms | 92% | 6,370/s | 32 Mbit/s | 0.5% |
| 9,650 | 3x | 92 ms | 3.1 s | 1.5 s | 97% | 7,170/s | 36 Mbit/s | 26% |

The fleet is full at about 2.2 times its share, where both the cores and the 40 Mbit/s uplinks are nearly saturated. Its output holds
beyond that. The origin answered the excess here; for a full fleet it could not, and those lookups would time out. Ten seconds after the
load returns to 1x, the p99 is 177 ms. An overload of several regions at once is only
[simulated](admission-control.md#eight-overloaded-regions), and that model still collapses at three times its capacity, about seven times the peak.
