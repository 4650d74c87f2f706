# The full fleet, and where its time goes

## Question

One machine carries about 30 mirrors at their peak, or 8 regions at a sixteenth of it, but not both. Do the p99, the origin's load and the failover hold with 1,120 running
mirrors and 150,000 lookups/s, with shields and browsers' policy? And what limits the fleet beyond that load?

Three sizes answer it, each only after the smaller one works: 15 machines rehearse the script's faults, which need separate hosts; about 100 show whether eight
pinned mirrors on one host behave like eight one-core machines, and what the generators need; the full fleet runs once.

The first full run left two questions, which one region of 33 machines answers: do larger packets let a load host carry 2,340 lookups/s, so that the full load fits the machines available? And what does a shield spend its cores on?
The second full run then asks the first question again, at the full load and with the fixes below. Its headline is the p99 of all lookups, and of region 0's, which keep an MTU of 1,500. The threshold for a saturated load host stays at 70%.
That run found a fault in the feed. Half of the fleet, the smallest that loses a quarter of its regions, then shows whether the fix holds, and at what load a region is full.

[docs/performance/fleet.md](../docs/performance/fleet.md) has the set-up and every run.

## The first run: where the time goes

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
The shared link is the test's, but a congested access network has the same effect. `SharedLinkTest` reproduces it in the simulator, and [a retry timeout](retry-timeout.md) later fixed it.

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

None is in the product in that form. Their cost in a failover was not measured, and B lets one slow answer turn off the hedges.

**A shield's work is its connections,** as [a later profile](shield-connections.md) showed. It answered 0.19% of the lookups, yet its process used 1.5 cores, and its host was 73% busy. New clients are 2% of the lookups, and each connects for its time proof and its key-epoch check.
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
- The published run deviates from `full.toml`. Its rate and the order of its phases were changed on the hosts, after the run at 150,000 lookups/s was stopped, and it had no step at 2.5 times the peak.
- We first excluded load hosts by their wait for the hypervisor. That was a wrong guess: five of the seven saturated hosts had none. The busy share separates them, and was chosen after seeing the data.

## The first run's results

No answer was wrong in 46.3M lookups, and the history checker found every promise held. **Seven to ten load hosts were saturated in every phase,** and their lookups failed.
So the p99 of all lookups is infinite throughout, and 3.5% failed. The table's waits cover the load hosts that were at most 70% busy in that phase. That favours the result, because a slow fleet also makes load hosts busier.

| Phase | Lookups/s; succeeded | Load hosts covered; succeeded | p50 | p99 | Worst 10 s | p99 in region 0 | Target |
|---|---|---|---|---|---|---|---|
| Steady, 40 s | 110,700; 96.9% | 66; 100% | 40 | **154** | 162 | **162** | 150 |
| Region 0 at 1.5 times its peak | 120,000; 96.9% | 65; 100% | 44 | 170 | 170 | 204 | |
| Origin unreachable, 60 s | 110,700; 96.8% | 66; **99.91%** | 39 | **392** | 9,165 | 139 | 200 |
| Two regions, their shields and the leader lost, 35 s | 110,600; 97.5% | 64; 99.996% | 69 | 1,728 | **3,686** | 2,099 | 750 in the worst 10 s |
| They return, half with empty disks, 70 s | 110,700; 96.5% | 65; **99.93%** | 66 | 755 | 7,322 | 6,272 | |
| 1% loss, directly afterwards | 110,500; 92.5% | 64; 100% | 64 | **322** | 400 | **355** | 200 |
| Region 0 at twice its peak | 129,400; 94.9% | 63; 100% | 59 | 258 | 258 | 386 | |

Nearly all failures on covered hosts, in the outage and in the return, belong to one host each, which was saturated for part of the phase. The load steps did not fill the fleet.

| In the steady phase | | Target |
|---|---|---|
| Real Chromium, 500 lookups without new clients: p50; p99 | 75; 156 ms | 160 |
| Answered locally; by a shield | **60%**; 0.19% | 72%; 1% |
| A mirror's process: cores; uplink; anonymous memory, as mean and maximum | 0.37, 0.63; 13.7, 24.5 Mbit/s; 449, 505 MiB (**534** after the faults) | 512 MiB |
| Busy share of the hosts: mirrors; shields; origin nodes; load | 48%; 73%; 30%; 49% | |
| Origin egress; versions whose data arrived within 2 s | 8.7 copies; 100% | 10 |
| Requests to the origin, with the feed and the checker's | 784/s | |
| Acknowledgement p99 | 1.7 s | 2 s |

All 1,120 empty mirrors were seeded in 82 s, under their caps. After the loss, a mirror served again within 45 s, or 101 s with an empty disk, and a shield within 88 s.

## Larger packets carry the full load

One region ran at its peak on 33 machines, with an MTU of 9,000 and 2,340 lookups/s per load host. A load host sent 16 segments per lookup instead of 24, and its tunnel used half a core. So 78 load hosts suffice, and region 0 keeps 1,500 bytes.
The run measured little else, because its hosts waited for the hypervisor for up to half of the time. The shield's profile is in [its own entry](shield-connections.md), and the mirrors' in [another](mirror-at-peak.md).

## The second run: where the time goes

Commit `11def7d1`'s lookup path, 256 machines, 150,000 lookups/s. **96 hosts waited for the hypervisor for over 10% of the steady phase, and one for 55%;** in the first run, the median host waited for 1.5%.

We had fixed the threshold for a saturated load host at 70% busy, and it did not separate them this time: the 67 hosts below it had a p99 of 1,440 ms. [The generator's throttle](load-generator.md) let one batch of 10 ms start
per wake-up of all its threads, so a host whose processors were withheld fell seconds behind with idle time left. That delay counts as a wait. The hypervisor's share separates the hosts, and does not depend on the outcome, but **we chose it after seeing the data:**

| Steady; the load host's wait for the hypervisor | Hosts | Succeeded | p50 | p99 |
|---|---|---|---|---|
| Under 5% | 29 | 100% | 42 | 178 |
| The same, and under 5% at the first mirror asked (10,228 traces) | | 100% | 37 | 163 |
| The same, and over 20% at that mirror (1,535 traces) | | 100% | 59 | 220 |
| 5 to 20% | 35 | 99.75% | 63 | 7,731 |
| Over 20% | 14 | 94.7% | 193 | Infinite |

So about 15 of the 28 ms above the target belong to withheld processors at the first mirror. With the origin down, and thus no edits, the second row has 150 ms, and a mirror uses 0.31 cores instead of 0.50.
The remaining 13 ms are therefore probably the refreshes and deltas that share a mirror's only core with its lookups. Below that is the roofline's cold, forwarded lookup; 37% of the lookups were forwarded.

No load host stayed collapsed, although several had 13,000 to 19,000 sockets. Seeding took 68 s instead of 82, and a mirror's memory stayed below 512 MiB.

**The regional loss failed 2.8% of the lookups,** also on undisturbed hosts. We first suspected the client's new failover. But the refusals began 10 s before the loss, when the writer's backlog from the origin outage
[stalled seven shards](bugs/slot-deltas-discarded-after-a-burst.md). Only 47 of 469 traced failures met that refusal themselves; the others that we read met dead mirrors, and an origin that refused handshakes.
Shields sat at a connection limit of 11,700, which the test machines' 20,000 descriptors set, and shed 1,700 connections a second.

## Half of the fleet, before and after the feed's fix

The same 139 machines ran the old code for three phases, and then the new code, each after an origin outage of 60 s. Hosts waited for the hypervisor as much as in the full run. One mirror host of the lost region missed the second run's script, so it was isolated but not killed.

| One of four regions and the leader lost | Before | After |
|---|---|---|
| Succeeded; the generators' mean delay | 98.3%; 795 ms | 99.994%; 87 ms |
| Succeeded on undisturbed load hosts | 100% | 99.9985% |
| "No source" refusals in the whole run, against 576,000 in the full fleet | 10,954 in 175 s | 27,448 in 370 s |
| Requests to the origin, against 18,000/s | 464/s | 562/s |

**The control did not stall, so this does not prove the fix;** its tests do. The gain in the first row is probably the generator's wider throttle. That did not cure the generator either: its mean delay was still 243 ms in the steady phase,
so the throttle was only part of the cause. The undisturbed hosts of the two runs are in different regions, so their waits cannot be compared.

The 20 s after the outage are a load of their own. About 18,000 edits arrive at once, the local share falls from 64% to 54%, mirrors use 0.75 cores, and only 19% of the versions' data arrives within 2 s.

One region then carried 1.5, 2 and 2.5 times its peak without a failure. At 2.5 its shield answered 10% and mirrors began to refuse for their uplinks, which agrees with a single mirror's 2.3 shares.

| Goal | Obstacle now | Measurement |
|---|---|---|
| A p99 of 150 ms at the full load | Machines that withhold processors; then edits on the lookups' core | 178, 163 and 150 ms above |
| 750 ms with a quarter of the fleet lost | Not traced. Shields shed 250 connections a second at the test's descriptor limit, and the simulator has 638 ms | 2,074 ms |
| A figure for all lookups | Load hosts that are not shared | 14 of 78 waited for over 20% |
