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

[A later section](#lost-mirrors) has the losses on real sockets. In single runs of `bench overload`'s small form with two shields, at twice the uplinks' capacity on a busy machine,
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

## `bench network` at `36a65801` and earlier

### Results

The machine was otherwise idle. The default ran at `36a65801` with 1,200 clients. The peak ran at `5abd6c58`, before the [current failover](client-failover.md), with 2,000. No run was alternated with another commit. Cells list seeds 1, 2 and 3; the peak has seeds 1 and 3. Waits are in ms, with a resolution of 1%, and misses are bold.
No answer was wrong, and no lookup failed.

**The peak's run with seed 2 is invalid:** it ended with an error after waits of about 9 s and failed lookups. The virtual processors had waited 1,063 s in all for the host,
and 23% of the packets were over 2 ms late. They waited at most 71 s in the default runs, and hundreds in the peak's with seed 3.

| Figure | Default | Peak | Target |
|---|---|---|---|
| `p99_ms` | 134, 134, 133 | 144, **151** | 150 |
| `p50_ms` | 36, 36, 35 | 34, 36 | 45 |
| `p999_ms` | 461, 461, 461 | 320, 318 | |
| `warm_p99_ms` | 83, 82, 82 | 94, 100 | |
| `cold_p99_ms` | 149, 151, 153 | 167, 174 | |
| `new_p99_ms` | 464, 464, 464 | 357, 363 | |
| `lossy_p99_ms` | 171, 173, 172 | 189, 184 | 200 |
| `bytes_per_lookup`, in KB, with TLS and lost races | 11.5, 11.3, 12.4 | 11.4, 11.3 | |
| `handshakes_per_lookup` | 0.31, 0.30, 0.31 | 0.30, 0.31 | |
| `remote_share`: answered in another region | 0.20, 0.25, 0.18% | 0.01, 0.01% | |
| `shield_share`: answered by a shield | 0.16, 0.17, 0.19% | 0.004, 0.28% | |
| `local_ratio` | 63, 63, 63% | 73, 74% | 72% at peak |
| `origin_stream_copies` | 8.2, 7.9, 8.4 | 5.6, 5.5 | 10 |
| `visibility_p99_s` | 2.5, 2.5, 2.5 | 2.3, 2.3 | 5 |
| `write_p99_ms` | 1,244, 1,312, 1,304 | 1,167, 1,127 | |
| `origin_outage_p99_ms` | 128, 129, 129 | | 200 |
| `half_fleet_worst_10s_p99_ms` | **1,261, 1,331, 1,459** | | 1,200 |
| `half_fleet_worst_10s_origin_share` | **0.28, 0.28, 0.31%** | | 0.1% |

- **Browsing traffic** had a p99 of 139 ms and a p99.9 of 160, at 20.6 KB and 0.89 handshakes per lookup, in one run at `32c18601` with `--warmup 100`. Of its slowest 1%, 82% waited for a time proof, which clients now request from the shield directly.
- The peak's runs sent a query of two ranges. The model now sends the extension's three.

Not measured with these clients: `--profile java`, and the two peers that run without `--no-peers`: an unverified
central API (`p99_vs_central`) and the fleet without faults (`p99_vs_no_faults`). The Java client of release 0.6.0 had a p99 of 159, 161 and 160 ms
on the default fleet, without uplink limits or Raft delay.

### Lost mirrors

Single runs on 18 cores of a **busy machine**, with `--mirrors 96 --mirror-coverage 0.4 --rate 400 --clients 1000 --warmup 30 --seed 1`. Cells are the p99 of the worst 10 s, in ms.

| Condition | With shields | Without | Target |
|---|---|---|---|
| `two_regions` | 701 | | 750 |
| `alternate_mirrors` | 272 | | 600 |
| `half_fleet` | 915 | 1,286, after `origin_outage` | 1,200 |

No lookup failed, and the origin answered none. The mirrors had few lookups; [at peak](../docs/performance/client.md#results) the losses cost more. The busy machine raised the steady p99 to 235 and 248 ms.

**The default fleet was slower.** Besides those above, three runs at `db53b17b` had 2,000 clients, so more of them had to move.

- **With shields, both runs were invalid.** The reason was not recorded; we suspect the generator's descriptor limit. No lookup failed, and the worst 10 s of each whole run had a p99 of **2,765 and 2,342** ms.
- With `--shields 0 --conditions origin_outage,half_fleet`, the steady p99 was **188** ms, with 8.3 stream copies, and **5,606** ms during the origin outage.
  With half of the fleet lost, one of about 20,000 lookups failed. The worst 10 s had a p99 of **2,112** ms, and **1.3%** at the origin.

### The slowest 1%

The `tail_*_share` figures attribute each wait to causes, from the times of the winning attempt. A lookup can have several. Cells are ranges over the runs at `5abd6c58`.

| Cause | All lookups, default | Slowest 1%: default | At 1% loss | Half of the fleet lost | Peak |
|---|---|---|---|---|---|
| `new_client` | 2% | 37 to 50% | 34 to 37% | 10 to 16% | 48 to 49% |
| `handshake`: the winner had no connection | 12% | 82 to 95% | 88 to 91% | 58 to 69% | 99% |
| `remote`: the winner is in another region | 0.2 to 0.3% | 21 to 35% | 23% | 99 to 100% | 1% |
| `time_proof`: the verified answer waited for one | 1 to 2% | 24 to 36% | 21 to 22% | 9 to 14% | 27 to 28% |
| `hedge`: the winner was asked after the first round | 1 to 2% | 7 to 11% | 50 to 54% | 99 to 100% | 22% |
| `slow_response`: a forward, a queue or a lost packet | 36 to 38% | 60 to 76% | 57 to 62% | 15 to 35% | 86% |

**The bottleneck is a handshake followed by a forward:** four round trips in the region, or 120 ms. The p99 is 1.1 to 1.2 times that roofline.
The few lookups that another region answers need three round trips of 150 ms, which is about the p99.9.

| Round-trip roofline | Held or cached | Forwarded in the region | Measured p50, default |
|---|---|---|---|
| Warm | 30 ms | 60 ms | 34 to 36 ms |
| Cold | 90 ms | 120 ms | 98 to 103 ms |
| New, with the right prior and a shield in the region | 120 ms | The same | 130 to 133 ms |

## The simulated scenarios, before the [retry timeout](retry-timeout.md)

One seed each; waits are in ms. **Without shields, new clients set the p99:** their time proof comes from a distant origin node, and in an outage they wait over 5 s for it.

| Scenario | p99 with shields | Answered by shields | p99 without | Answered by the origin, without |
|---|---|---|---|---|
| Reference traffic | 136 | 0.18% | 168 | 0 |
| Neighbouring regions 60 and 100 ms away | 135 | 0.14% | 151 | 0 |
| Half of the mirrors silent | 140 | 0.85% | 246 | 0 |
| 1% loss | 174 | 0.39% | 246 | 0 |
| Busy hosts delay 40% of the answers by a mean of 80 ms | 220 | 2.3% | 251 | 0 |
| First lookup after an hour, with new faults | 233 | 1.9% | 291 | 0 |
| Origin silent for 60 s | 136 | 0.19% | 5,602 | 0 |
| Two regions lost, first 10 s | 624 | 5.3% | 777 | 0 |
| One region's volunteers say busy, first 10 s | 161 | 13% | 587 | 0 |
| Four regions lost at peak, first 10 s | 1,771 | 10% | 1,862 | 0.40% |
| Every second mirror lost at peak, first 10 s | 488 | 14% | 2,251 | 0.99% |
| Processors at their capacity (`cpu 4 ms`) | 1,693; 0.04% failed | 14% | 2,316 | 0.07% |
| Every volunteer lost, first 10 s | 245 | 100% | 45% failed | 55% |

No other lookup failed. Once an origin outage has outlasted the roots, lookups [scan the fleet](bugs/expired-roots-handshake-storm.md) until they fail.
`npm --prefix web run benchmark:network` times the TypeScript client in Node against a local cluster.
