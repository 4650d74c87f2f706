# A retry timeout, and a failover that spares the shields

In [the full fleet](full-fleet.md), browsers behind one saturated link never recovered, and the loss of two regions gave a p99 of 3.7 s.
Both came from what a client does about silence. A late answer now raises a timeout between retries, and the failover asks distant mirrors instead of distant shields.

All figures are simulated unless stated. The simulator's node has release 0.6.0's admission.

## The shared link

`SharedLinkTest` has 400 browsers on one downlink at 70%, with a queue of 1 s, and a quarter of the rate for 3 s. Silence does not tell a queue from a lost region, but an answer that arrives late does.
`RetryTimeout` is three times that answer's response time, falls by a quarter per answer, and spaces the retries of all lookups of the client.

Each row adds to the one above. Cells are from 35 s after the slowdown, with one seed.

| Change | Failed | p50, ms | Attempts; handshakes per lookup |
|---|---|---|---|
| None (75%, from [the fleet's journal](full-fleet.md#what-the-limits-showed)) | 15% | 5,770 | 11.0; 3.3 |
| Rounds wait for the timeout, and no hedges or probes while it is raised | 0.9% | 4,127 | 5.3; 3.2 |
| One retry per timeout for the whole client | 0.6% | 2,646 | 4.2; 2.9 |
| The attempt's timeout, the origin and the time search follow the response time | 0 | 384 | 1.3; 1.3 |
| A client that has never had an answer backs off after 1 s, and other regions are not probed for a while after a late answer | 0 | 39 | 1.2; 0.37 |

Counting new connections by their cause showed the last row: of about 1,900 in 5 s, 717 were probes and 609 were new clients' retries.
With a queue of 2 s, a browser's first attempts timed out after 5 s, just before their third round trip, and the scan followed: 27% failed. Those attempts now have 10 s.

| Link, three seeds | Below 95% utilization after | 35 s after the slowdown: failed; p99 |
|---|---|---|
| 70%, queue of 1 s | 15 to 20 s | 0; 189 to 191 ms |
| 70%, queue of 300 ms | 25 s, and over 35 s twice | 0; 197 to 3,320 |
| 80%, queue of 1 s, which saturates without a slowdown too | 20 to 35 s | 0; 198 to 1,543 |
| 70%, queue of 2 s, slowdown of 15 s | 25 to 30 s | 0; 902 to 2,083 |

## Lost regions

The fleet's 3.7 s had not been reproduced, because a simulated shield sheds handshakes at once. The real ones queued them in the network stack, and their mirrors' time requests waited too.
With that queue and the measured cost of a connection, the old policy gives 1,851 ms. Each of a lost region's clients connected to two distant shields, which saturated all six.
New clients of every region then lacked a time proof, and asked all shields and the origin.

| `fleet, 2 regions lost`, one seed | p99, ms | Connections to shields per lookup |
|---|---|---|
| The old failover, with the retry timeout | 1,855 | 0.26 |
| The key-epoch check on the time proof's connection, and time requests to 1, 2, then 4 shields | 2,849 | 0.26 |
| Also no preflight on a link that has proven fast | 2,851 | 0.27 |
| Also distant mirrors instead of shields: 2, then 2 | 769 | 0.06 |
| The same: 3, then 1 | 656 | 0.06 |
| **The same: 4 at once** | 649 | 0.05 |

The second row was dropped: a client without stored state would always check the same shield. Dropping the preflight gains a round trip by itself: 725 to 626 ms on an idle fleet.

A late time proof went to four more mirrors, which all relay to the same shield, and only 500 ms later to every other shield. It now goes to one other shield first.
While one region's shield stalls, new clients' p99 falls from 1,353 to 867 ms. Hedging earlier would not help at 1% loss, because the other shield needs 450 ms.

## Before and after

Browsers with shields unless stated; p99 in ms of three seeds.

| | Before | After |
|---|---|---|
| Steady; 1% loss | 136; 173 to 175 | 136 to 137; 174 to 176 |
| Steady: handshakes; connections to shields per lookup, with the fleet's shields | 0.34; 0.054 | 0.35; 0.045 |
| Two regions lost, with the fleet's shields | 1,850 to 1,851 | **633 to 641** |
| Two regions lost, idle fleet | 638 to 723 | 622 to 630 |
| Four regions lost at peak | 1,771 to 1,798 | **1,356 to 1,470** |
| Four regions lost, idle fleet without shields | 1,251 to 1,254 | **788 to 880** |
| The same with shields | 907 to 920 | **966 to 1,092**, worse |
| Every second mirror lost at peak | 294 to 488 | 266 to 431 |
| Busy hosts: p99; handshakes | 220 to 223; 0.50 | **227 to 230; 0.56**, worse |
| Processors at their capacity: p99; failed | 1,608 to 1,721; 0.03% | **1,760 to 2,031; 0.06%**, worse |
| Infrequent browsers at twice the capacity: attempts | 3.26 | **3.50**, worse |

With one seed, half of the mirrors silent rose from 140 to 152 ms, and four regions lost at peak without shields from 1,862 to 2,082. The search for the only honest mirror is at most 3% slower.

## What failed

- **A maximum of 4 s** for the timeout, with a quicker backoff of new clients: the 2 s queue did not recover.
- **Exponential backoff of every client's rounds:** no quicker recovery, and the p99.9 after a loss rose from 2.2 to 3.7 s.
- **Replacing the count of needless failovers by the timeout:** 0.60 handshakes per lookup on busy hosts, instead of 0.55. So the policy gained rules, and lost none.
- **Applying the timeout after refusals:** a third more attempts at the origin in a stampede. The breaker alone paces those.
- **Ending the pause of the probes after 16 timely answers,** with a higher threshold for a late one: the 300 ms queue stayed full.
- **Keeping the region's shield out of the failover's first part** saves a third of its connections at 1% loss, but costs 11 ms there and 170 ms when every second mirror is lost.
- **A narrower failover while mirrors report a queue:** 3.48 attempts in the stampede. About 1,340 ms with four regions lost at peak, in two seeds, so it may be worth another look.

Three older faults showed as the tests' random draws changed, and were fixed. Silent mirrors could take every token from an open connection to a shield. A client that had been offline backed off as if nodes were shedding it.
One refusal among three silent attempts started an overload's backoff.

A raised timeout could keep a client on a slow mirror, so the client still sends a probe every 20 s. It also [disabled the failover](bugs/late-answer-disables-failover.md), whose fix slows the recovery of the 2 s queue.

`OriginLoadTest`'s `cpu 4 ms` is deterministic: two processes, each with one seed repeated, gave identical counts. The origin's share is at most 0.25% against a limit of 0.6%, but the slowest browser lookup takes over 9 s of its 10 s.
So load cannot fail it, but any change to the policy's random draws can.

`steadyTrafficMeetsTheTargetWithFewHandshakes` judged the warm p99 of 80 clients by one seed, and 3 of 40 seeds failed it before the change, and 4 after. It now pools seeds 1 to 5, with the same limits. Seed 1 passes again since later changes, and is also judged alone.

## When the survivors fail too

In the second full-fleet run, which had this policy, the surviving mirrors refused many lookups for lack of a source. Traced lookups then made 0.47 attempts at distant shields and 0.87 at the origin in the worst 10 s.
With 25% of such refusals, the simulator gives a p99 of 3.2 s and 0.12% failed: later rounds and retries after a refusal still go to distant shields. Two seeds of each of these, none of which is in the product:

| Change | p99, s | Elsewhere |
|---|---|---|
| A stalled client keeps half of its tokens for other regions | 3.2 | |
| No new connection to a distant shield in a lookup's first 2.5 s | 2.7 | |
| Also none to the shield of the region to which the client has moved | 2.6 | Processors at their capacity: **1,100 ms and none failed.** Four regions lost at peak: 1,800 ms instead of 1,400 |
| The second row, but only after a refusal | 2.8 | Four regions lost at peak: 1,480 ms |

## What stands in the way

- **New clients keep a short queue full.** Each sends about ten handshakes before it can know that its link is slow. A narrower first failover drains it about 5 s sooner, but costs 180 ms with four regions lost.
- **Attempts in an overload** are mostly failovers of clients that have seen no sign of it yet. Narrowing the other clients' failover changed nothing, and narrowing everybody's would miss the target for lost regions.
- **Half of the fleet lost at peak** needs a second round for about a tenth of the moved clients (calculated), on mirrors that carry twice their share.
