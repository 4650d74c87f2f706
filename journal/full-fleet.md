# The full fleet, and where its time goes

## Question

One machine carries about 30 mirrors at their peak, or 8 regions at a sixteenth of it, but not both. Do the p99, the origin's load and the failover hold with 1,120 running
mirrors and 150,000 lookups/s, with shields and browsers' policy? And what limits the fleet beyond that load?

Three sizes answer it, each only after the smaller one works: 15 machines rehearse the script's faults, which need separate hosts; about 100 show whether eight
pinned mirrors on one host behave like eight one-core machines, and what the generators need; the full fleet runs once.

[docs/performance/fleet.md](../docs/performance/fleet.md) has the set-up and every run.

## Where the time goes

The full fleet at commit `0cf25af8`: 1,120 running mirrors, 251 machines. **The load was 110,700 lookups/s, not 150,000,** because the generators could not carry more within
2,048 cores; only region 0 had its full peak. There were 3M records, not 60M. Lookups are those of the 66 of 73 load hosts that were not saturated. One run.

| Job | Limit, and how it is counted | Half | 90% | Last | Time of the machines | Why the last were last |
|---|---|---|---|---|---|---|
| **A lookup,** steady | 30 ms typical: one round trip. 120 ms at p99: TCP, TLS, the request and a forward | 40 ms | | p99 **154 ms, 1.3 times the limit**; the slowest 1% average 232 | Mirror hosts: 29% user, 16% kernel, 4% waiting for the hypervisor, 0.03% disk, 52% idle. Uplinks 34% used | Of the slowest 1%: 28% cold and forwarded; 16% new and waiting for time; 16% new with a wrong time zone; 14% hedged |
| The same, as each load host's p99 | 120 ms | 154 ms | 208 ms | Infinite on 7 hosts | Median host 47% busy; those seven 78 to 91% | A slower machine, and then more work: see below |
| A lookup with two regions lost | 600 ms at p99: notice the loss, then three round trips of 150 ms | 69 ms | | p99 1,728 ms, **2.9 times**; 3,686 in the worst 10 s | Surviving shields' hosts over 90% busy; mirror hosts 53% | 63% are warm clients leaving the dead region. Attempts before the winner take 821 of 1,784 ms, and the time proof 273 |
| Seeding all mirrors | 21 s: about 103 MB each, which another mirror must send at 40 Mbit/s | 63 s | 72 s | 82 s, **3.9 times** | 52% user, 13% kernel, 3% hypervisor, 0.01% disk, 32% idle, which includes the tunnel's spare core. Uplinks 25% used | Processor time, with a JVM's start and compilation. The tail is 11 s |
| Return under load, old disk | About 1 s: 35 s of one shard's edits | 25 s | 34 s | 45 s | 73% user, 18% kernel, 5% hypervisor, 5% idle | Processor time: a cold JVM gets its clients back while it compiles |
| Return under load, empty disk | 21 s | 43 s | 62 s | 101 s | The same hosts | The same, with seeding on that core |

Machine times are from `/proc/stat`. For a start they cover the time until the host's last mirror was ready. The causes of the last two rows are inferred from those shares, not profiled.
A lookup's steps are the means, in ms, of the accepted attempt in 42,000 traced lookups:

| Steady | Total | Earlier attempts | TCP | TLS | Request's round trip | Forward, queue and transfer | Time proof |
|---|---|---|---|---|---|---|---|
| Typical (p45 to p55) | 43 | 0 | 0 | 0 | 30 | 13 | 0 |
| Around the p99 | 152 | 12 | 27 | 31 | 34 | 42 | 6 |
| Slowest 1% | 232 | 44 | 37 | 48 | 55 | 34 | 15 |
| Slowest 1% at 1% loss | 400 | 45 | 50 | 58 | 72 | 89 | 86 |

In the steady state the machines mostly wait, for round trips. Less work would gain at most 30 ms; only fewer round trips gain more.

## What the limits showed

**A mirror's background work delayed its lookups.** On 100 machines, a mirror at its peak used 0.52 cores, and 0.29 while the origin was down. Refresh-ahead is about half of that difference in a profile,
and it arrives as a burst once a second. The event loop ran for 17 to 23% of the time, and waited for the core for another 14 to 26%. We first suspected the disk pool's queue,
but refreshes already used one of its threads at a time. They now have a thread of their own at nice 10. Its priority was switched every 20 s, on 40 mirrors at their peak, with about 27,000 traced lookups per cell:

| Refresh thread | p99 in four rounds, ms | p90 |
|---|---|---|
| Normal | 266, 198, 203, 210 | 152, 117, 121, 123 |
| **Nice 10** | 254, 158, 169, 192 | 128, 101, 103, 110 |
| `SCHED_IDLE` | 176, 182, 169, 220 | 108, 113, 106, 124 |

Nice 10 won each round, by 12 to 40 ms. `SCHED_IDLE` was no better overall, and could starve a thread that holds the page file's lock. One of the six hosts lost half of its time to the hypervisor throughout,
and the first round includes compilation. Keeping a refresh's base on the heap would save a rebuild, but risks promoting it; [a cheaper rebuild](deferred-updates.md) was built instead.

**Slow mirrors made clients expensive.** In that run, handshakes rose from 0.35 to 0.52 per lookup when mirrors slowed, and 6% of the steady lookups stayed at a shield. [The client's failover](client-failover.md) changed for that.
The full fleet had 0.19% at the shields, but also less load and other hosts, so that is not the change's own gain.

**Clients behind one saturated link do not recover.** When a load host's tunnel queued packets, its clients hedged, opened connections to other regions and timed out, which sent more packets. Such a host had up to 43,000 sockets
instead of 7,000, and round trips of seconds. Five were in that state for the whole run without waiting for the hypervisor, and two more entered it and stayed. The breaker opens only on refusals, and silence looks like a lost region.
The shared link is the test's, but a congested access network has the same effect. This is open. `SharedLinkTest` reproduces it in the simulator, as an expected failure.

There, 400 browsers share a downlink with a tail-drop queue of 1 s, and it has a quarter of its rate for 3 s. The model has retransmissions, but no congestion window. The test uses 70% of the link, because at 75%
a smaller population collapsed even without a slowdown. A link at 50% stayed saturated too, and one at 30% recovered. Two rules sustain the collapse. A round starts its retries after at most 1 s, also when every answer takes longer.
And the queue looks like distance, so a client probes the other regions. These changes were tried at 75%, with one seed, 40 s after the slowdown. "Slow" is the 30 s after an answer that took over 500 ms:

| Change | Failed | p50, ms | Attempts per lookup | Handshakes per lookup |
|---|---|---|---|---|
| None | 15% | 5,770 | 11.0 | 3.3 |
| `budget_tokens` 8 | 13% | 5,185 | 10.1 | 2.9 |
| A slow answer counts as an overload | 17% | 5,473 | 10.3 | 3.1 |
| A: while slow, no probes | 12% | 5,124 | 9.3 | 3.0 |
| B: while slow, no retry beside a pending attempt | 7% | 4,149 | 4.5 | 3.5 |
| C: after a slow answer, rounds of twice its time, and a cold width of 1 | 9% | 5,032 | 5.5 | 3.6 |
| A and B | 0 | 268 | 1.2 | 0.5 |
| **A, B and C** | 0 | 44 | 1.1 | 0.25 |

None is in the product. Their cost in a failover was not measured, and B lets one slow answer turn off the hedges.

**A shield's work is probably handshakes;** it was not profiled. It answered 0.19% of the lookups, yet its process used 1.5 cores, and its host was 73% busy. New clients are 2% of the lookups, and each connects for its time proof and its key-epoch check.
With two shields lost, and in the loss phase directly after their return, the hosts were about 90% busy, and 44% of the slowest 1% at 1% loss waited for a time proof.
The simulator does not reproduce the 3.7 s. With two regions lost at peak, its p99 is 766 ms if the shields were 20% busy, and 902 ms if they were 75% busy, and no lookup fails (one seed). So busy shields may not be the whole cause.

**Eight mirrors on a host are not eight small machines here.** A one-core machine gave a third of its core to the tunnel and was 83% busy, with a p99 of 381 ms against about 190. A volunteer has no tunnel, so the full fleet got a spare core per host.

## What stands in the way

| Goal | Obstacle | Measurement |
|---|---|---|
| A p99 of 130 ms | 4% of the lookups are cold and forwarded, and take four round trips. Only a higher local share, or a connection to a holder, removes one | 60% local; about 120 of 152 ms around the p99 are in TCP, TLS, the request and one forward |
| 750 ms with two regions lost | Attempts in the dead region, and the shields' processors | The third row above |
| 150,000 lookups/s | The test's own tunnels: a load host carries about 1,800 lookups/s, and a slow one less, so 100 are needed beside 162 mirror hosts | The stopped run |
| Faster seeding and returns | Processor time in a new JVM | Returning hosts 95% busy; uplinks under a third |

## The script

- An archive cannot follow a restored snapshot, so `start` now replaces the release in place, and a later run continues the edit stream.
- The first start was lost: copying one small file to 251 hosts took 107 s, and the start time was in that file. It is now an argument of `run`.
- The published run deviates from `full.toml`. Its rate and the order of its phases were changed on the hosts, after the run at 150,000 lookups/s was stopped, and it had no step at 2.5 times the peak. The plan now has more load hosts, and exceeds 2,048 cores.
- We first excluded load hosts by their wait for the hypervisor. That was a wrong guess: five of the seven saturated hosts had none. The busy share separates them, and was chosen after seeing the data.
