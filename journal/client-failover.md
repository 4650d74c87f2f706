# The client's failover and backoff

## The problem

[The health table](health-table.md) regressed under failures. Without shields, 0.7 to 1.6% of the lookups failed when half of the fleet was lost ([the bug](bugs/refusal-hides-lost-region.md)).
With shields the worst 10 s had a p99 of about 1,260 ms against a roofline of 600, and an overload caused 4.0 attempts per lookup. On 100 machines whose mirrors were 80 to 90% busy,
6 to 12% of the steady lookups ended at a shield, and handshakes rose from 0.35 to 0.52 per lookup when mirrors slowed down.

Traces (`bench network --trace`) showed where a lost region's time goes. The failover starts after 130 to 170 ms. A distant mirror then needs 450 ms, a preflight 150 more and a forward 30.
Only 41% of the distant mirrors answer, so a third of the failovers needed a second round, and the p99 is their 92nd percentile. That round also started just before the first one's answer.

## Each change

Simulated browsers with shields unless stated, one seed; p99 in ms. Each row compares two consecutive versions, so the rows do not add up.

| Change | Figure | Before | After |
|---|---|---|---|
| Silence outweighs earlier refusals | Failed, `busy, 4 lost`, no shields | 0.48% | 0 |
| A round waits for an attempt that has just connected | Handshakes per lookup, four regions lost | 0.63 | 0.51 |
| Distant shields in the failover | Two regions lost; four | 791; 1,257 | 606; 787 |
| The failover in two parts, with one distant shield each | Every second mirror lost at peak; two regions lost | 786; 606 | 472; 719 |
| The time proof comes straight from the shield | New clients' p50; steady p99 | 131; 138 | 102; 137 |
| `loaded_queue_millis` 16 instead of 32 | Java, every second mirror lost at peak, no shields | 2,627 | 2,264 |
| Backoff only after a refusal beyond the own region | Failed beside a busy region, no shields | 0.12% | 0 |
| Needless failovers narrow the next, and a quicker shield is not kept | `busy hosts`: shields' share; handshakes | 5.3%; 0.65 | 2.2%; 0.50 |
| A lost home region is probed every 8 s | Answered elsewhere, 20 to 30 s after the return | 5.1% | 1.2% |
| A backoff of 4 s after a refused failover | `stampede 2x, 0.15/s`: attempts; timely goodput | 4.0; 0.66 | 3.25; 0.71 |

[network.md](../docs/performance/network.md#lost-mirrors) has the losses on real sockets. In single runs of `bench overload`'s small form with two shields, at twice the uplinks' capacity on a busy machine,
the last row lowered the attempts from 3.9 to 3.2, those at the origin from 0.066 to 0.056, and the recovery from 6 to 3 s. The share of lookups answered within 10 s fell from 72 to 69%.

## What failed

- **Four distant mirrors at once,** without shields: 1,021 ms instead of 1,280 on an idle fleet, but 2,578 instead of 1,913 at peak, where the handshakes are the load.
- **Forgetting a refusal at the next quick answer** brought the hedges back, and 3 to 6% of the lookups failed near capacity. So did probing the home region after a closed connection (0.07%, and 10% at the origin).
- **Counting silence per lookup** took a queue of seconds for an outage, and sent 58% to the origin. Any lookup's refusal now restarts the count.
- **At most two unanswered connections** after a refusal doubled the p99 near capacity.

## What stands in the way

- **Half of the fleet lost at peak: 1,771 ms** (target 1,200). The survivors carry 2 of their 2.7 shares, and each moved client needs a handshake that costs 1.5 lookups. A wider failover is slower there, and a narrower one waits for silent nodes.
  The simulated node has release 0.6.0's admission. The Java client needs 1,301 ms, which is 11% more than with that release.
- **3.25 attempts per lookup at twice the capacity.** In the real trace, 13% of the lookups had five or more attempts within 500 ms: a client that does not know of the overload sees its first refusal after 130 to 500 ms, when its failover has started.
  Delaying the failover would miss the targets for lost regions. The origin's attempts are probably those of clients that see only closed connections, which look like a blocked network. Marking retries was not tried, because the timely goodput is already 0.98.
- **Fewer retries have a price.** With shields, 0.04% of the lookups fail at exactly the processors' capacity, against none before, and a pending lookup can wait 16 s after an overload.
- **The steady p99 stays at 136 ms,** because 3 to 4% of the lookups are cold and forwarded, at 120 ms. Choosing a holder of the shard was not built: in the reference traffic a browser does not know that its connection has closed.

**Why `OriginLoadTest` is marginal.** In `cpu 4 ms` the processors are at about 98%, and a mirror admits roughly a third of the handshakes. So a cold client's wait is geometric, and 12 attempts in 10 s can all fail.
The origin saved such lookups after 8 s, unless any answer of the last 30 s had reported a long queue. Now only the last answer counts.

## Tests that the health table had loosened

| Test | Now |
|---|---|
| `mirrorsThatSayBusyGetAtMostAQuarterOfAScan` | Restored. An eighth of a scan's first pass repeats busy mirrors |
| `client.test.ts`, the downloads that hedges start | Restored to 4. Recent attempts count as downloads once a preflight shows that their region is reachable |
| `VersionFloorTest.stallingMirrorCannotRetainTheLock…` | Restored. An overtaken lookup gets the longer timeout of a repeated attempt |
| `client.test.ts`, the cost of a selection | Not restorable: the retry budget needs 57 s for 400 failures. `origin-slots.test.ts` now asserts in virtual time that no event visits another search, after 400 refusals |
| `mirrorsKeepAnsweringFarAboveTheirCapacity` | **Not restored;** the limit of 1 connection is an expected failure. It is about 1.3, of which 0.4 are new clients' attempts in silent regions |

The deleted test of reserved origin slots had only a Java successor. `origin-slots.test.ts` asserts their purpose again: new lookups do not keep old ones from ending.
