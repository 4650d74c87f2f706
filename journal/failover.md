# Client failover

## Problem

A client must leave a dead region within a second, find one honest mirror among 1,400, and spare the
origin. It sees only its own few requests, and a silent mirror looks exactly like an overloaded one. Every
rule that speeds up failover therefore also amplifies an overload. Release 0.5.0 replaced these rules
([client-policy.md](client-policy.md)). The present ones are in [docs/design/selection.md](../docs/design/selection.md), and current figures in [docs/performance/network.md](../docs/performance/network.md).

## Four schedules

The runs differ in fleet and machine load, so each row shows a failure mode and not a ratio.

| Schedule | Observed | Attempts per lookup |
|---|---|---|
| 1. Hedges of 2, 6, 16, 32, 64, with no budget | 64 mirrors at 400/s on a busy machine: 5.7% success. The fleet without faults collapsed too | 84 |
| 2. A retry budget for early hedges, slower growth, one growing search per client | 56 saturated mirrors on separate machines: 0.07% success, and generators out of file descriptors | 29 |
| 3. Every extra attempt needs budget or the one permit; no growth before 10 s; 3 idle connections | 56 uplink-capped mirrors at 12,000/s (6,000/s was healthy): 91% success, with handshakes taking a third of the uplink | 3.8 |
| 4. Busy mirrors are retried on the open connection; completed handshakes narrow races and hedges | 48 mirrors confined to one processor for 20 s: every lookup succeeded, up to 88% of them at the origin | 8.5 in the worst 10 s |

Wrong guesses:

- **That hedging is cheap because it is rare.** It is rare only while latency is low. One slow second
  made every lookup hedge, and the hedges kept latency high.
- **That requests are the cost.** Handshakes are. TLS was 28% of a collapsed generator's CPU samples, and
  verification 3%. So a busy mirror keeps its connection and its position among the preferred ones.
- **That losers' connections are useful spares.** 700 clients with 29 each exhausted 20,000 descriptors,
  after which every attempt failed at once and was replaced at once.
- **That the generator was neutral.** Its first ramp created the whole population within 21 s, so up to
  all lookups came from new clients, the most expensive kind. That started several of the collapses.

We wanted about 2 attempts per lookup under a moderate overload, and have not shown it. The last row's
overload is far from moderate, and a client with under one lookup per second nearly always holds its permit.

## Regional blackout

With schedule 4, losing two of eight regions gave a p99 of 1,549 ms and an origin share of 0.24% in the
worst 10 s: two misses. Counting round trips explained both:

- A restarted client spent two hedge delays (450 ms) in its dead region, then needed 600 ms for a distant
  handshake and time proof. It now goes wide at the first hedge if no handshake has completed.
- A client that had already moved to the second lost region had hedge delays over three times as long,
  but the origin's turn still came after 2 to 3 s. That delay now scales with the client's latency.
- Dead established connections could count as congestion, which suppresses hedges. Congestion now
  requires one new handshake.

Together these gave 762 ms and no request to the origin, in one run each on a quiet machine. Their
separate gains were not measured.

## Every mirror gone

One run each, on a busy machine: 16 mirrors, 3 origin nodes, 150 lookups/s and 30 edits/s.

The first run reported that 3.2% of lookups failed, which we misread as waits of over 10 s. The generator
also counts an arrival as a failure, without sending it, once its backlog exceeds 2 s of arrivals. Clients
wait at least 2 s before they first ask the origin, so this scenario must reach that limit. With a floor of
2,000 pending lookups under the limit, all 4,326 lookups succeeded. The median wait after the loss is 2 to
3.6 s, and the worst second's p99 is 7 s. A second run without the floor failed 4.2%, all of them arrivals
in the third to fifth second after the loss.

To overload the origin, we capped each node's uplink at 1 Mbit/s (`--origin-uplink-mbps`). In the 25 s after
the last mirror was lost:

| Outcome of a lookup attempt at the origin | Count |
|---|---|
| Served and verified, none wrong | 807 |
| Shed with `Retry-After` | 5,340 |
| An HTTP error without `Retry-After` | 0 |
| Any other failure | 15,903 |

The origin signed 1.0 versions/s and acknowledged every edit, with a p99 of 1.0 s. **Only a quarter of the
failed attempts received a `Retry-After`.** We attribute the rest to the server's rule of closing new
connections before TLS, but did not count them by cause. A client does not defer an origin node after such a
close, so 150 lookups/s became about 1,250 origin attempts/s, time requests included. The fixes are in
[admission-control.md](admission-control.md#an-overloaded-origin).

## One honest mirror among 1,400

With 140 liars, the benchmark stalled during start-up. It ran 50 mirrors per process, silent ones included, so
28 JVMs each warmed up for five running mirrors. They saturated 9 processors, and the first
synchronisations timed out. The process count now follows the running mirrors, which gives 3 JVMs, and the
run ends in about 3 minutes on the same processors. The number of liars hardly changes the search: its
median was 33 s with 7 and 34 s with 140.

## A fifth schedule, from a simulation

At 1,400 mirrors a lost region had a p99 of 4.6 s, with its load hosts saturated. To separate the policy from
that limit, `scripts/simulate-selection` runs unmodified Java clients, with real proofs, in virtual time.
Its steady state had 0.22 handshakes per lookup, where the real benchmark had 0.24.

**The wrong guess was that a large region keeps its clients longer.** With unlimited CPU, schedule 4 already
answered 99.7% of first lookups within 1 s, at 175 mirrors per region. The fault was its cost: 11 connection
attempts and 3.6 handshakes per client, repeated by each concurrent lookup, and a scan of all 1,400 mirrors
for each distant candidate.

Each row adds one change; one run of 2,000 restarted clients each. "First" is each client's first lookup
after the loss. "10 s" is the reference traffic of those clients, at 1.3 lookups/s each.

| Change | First: over 1 s; connects; handshakes | 10 s: p99; connects and handshakes per lookup | Every mirror lost, 10 s: p50; p99 |
|---|---|---|---|
| Schedule 4 | 0.3%; 11.1; 3.6 | 792; 2.17, 0.79 | 1,510; 3,622 |
| Concurrent searches draw the same mirrors; origin connections are reused | 0.1%; 11.0; 3.6 | 797; 1.91, 0.67 | 1,463; 3,452 |
| A winner in another region restarts `latency`; the origin's answers do not count | 0.4%; 11.1; 3.6 | 800; 1.87, 0.68 | 779; 3,447 |
| A nearby hedge first, then 3 distant mirrors; the origin after 7 | 1.9%; 9.1; 2.5 | 863; 1.81, 0.58 | 555; 3,616 |
| A cold client asks 1 mirror | 2.1%; 8.1; 2.4 | 874; 1.65, 0.52 | 558; 3,621 |
| The time search's hedge delay starts with the answer | 2.2%; 8.1; 2.4 | 868; 1.66, 0.53 | 558; 3,640 |
| The first hedge is 1 mirror | 2.2%; 7.1; 2.4 | 844; 1.58, 0.52 | 548; 3,493 |
| A loser's wait raises `latency` | 2.2%; 7.1; 2.4 | 850; 1.60, 0.54 | 551; 3,487 |
| Only the permit's holder sends blackout hedges | 2.2%; 7.1; 2.4 | 886; 1.52, 0.53 | 541; 2,038 |

- We traded 2% of first lookups, which now take 1.2 s, for a third fewer handshakes. A region is an eighth of
  the traffic, so 8% would be allowed. Two distant mirrors would fail for 7.8%, which leaves no margin.
- The early origin request did nothing for the p99 until the last row. Concurrent lookups had divided the
  retry budget, so none of them completed both blackout hedges.
- The origin answered at most 0.1% of the lost region's lookups, an eighth of the allowed share.
- The time search's change has no gain here. We kept it because a proof from a distant mirror otherwise arrives
  within about 20 ms of its hedge, and the model has no CPU delay to exceed that.

## The origin's share, with half of the fleet offline

On 704 running mirrors of 1,400, the origin answered 0.107% of the lookups with a region lost. **We guessed that new clients
reached it first. The simulation showed another cause.** With 55% of the mirrors silent or faulty, 0.9% of first lookups found none
among their distant candidates. For the next 30 s, the origin's open connection then beat every distant handshake of that client.

`scripts/simulate-selection 'half silent, lost'`: the origin's share of the lost region's lookups over 10 s. That region is an eighth of all.

| Change, cumulative | Share |
|---|---|
| Release 0.2.0 | 1.15%, so 0.14% of all |
| The second blackout hedge has 8 mirrors; a background probe ends the origin's 30 s | 0.28% |
| That hedge needs no budget, and also follows a lone handshake with a stalling mirror | 0.05 to 0.13% in three runs |

The probes let a lookup go straight to the origin during those 30 s. With every mirror lost, the median wait fell from 541 to 154 ms,
and the connects per lookup from 4.9 to 2.7. The first lookup's connects rose from 13 to 18.

That has a cost too. A client that needed the origin once stays until a probe succeeds, even if a nearby mirror would have won. On a real,
half-offline fleet, just after a stall of all hosts, the origin answered 17 of 126,000 lookups, against 3 for release 0.2.0.

What remains are mostly, by our calculation, clients that meet two stalling mirrors. That looks exactly like congestion, so we do not widen their search.

`bench blackout` with 80 mirrors on 8 processors had 0, 0, 0.017% and 0.034% at the origin in the worst 10 s of four runs; one lookup is 0.017%.
160 mirrors were too many for those processors: the generator stalled in two runs, and the third had 0.033% and a worst p99 of 1.7 s.

Our first version granted the 30 s after any answer from the origin. A client without known mirrors then ignored those that it had just
learned. Only a search that asked mirrors grants it now.

## Lagging mirrors

A frozen mirror's answers are acceptable for 300 s, and it answers fast, so its clients stayed and missed takedowns.
But every root also ages when the origin stops, so age alone must not cost much.

| Option | Cost while the origin is stopped |
|---|---|
| Reject roots older than some seconds | Lookups fail, against promise 6 |
| Hold the answer, and ask a second mirror | A browser makes few lookups, so nearly each would be sent twice; uplinks are at 20 of 40 Mbit/s |
| **Compare roots in the background** | One small request per client every 20 to 40 s, at most; no wait |

Only the last was built. Its price is that the lookup which notices the lag still returns the old version. A root
that is only slightly newer does not raise the floor: when the origin stops, a liar may be alone in holding
the last version, and the comparisons would lead every client to it.

Later, the comparison stopped raising the floor at all, as did the directory refresh. Either could take a version from a faulty mirror that
no lookup had returned, and so exclude a partitioned origin node.

## Overtaken answers

An answer that falls below the floor before its acceptance is requested again. If the request and the wait for the store together take longer
than the version interval, and another lookup is faster, that never ends. One lookup [starved for 60 s](history-checker.md#faults-that-only-a-saturated-machine-showed).
A monotonic order leaves one remedy: the faster lookups must wait.

| Option | Outcome |
|---|---|
| Check against the floor at the time of the request | Not built: a removed record could return after its removal was displayed |
| One update per acceptance, and a fair queue in each process | Release 0.3.0. It shortens the wait and bounds nothing |
| A reservation with an expiry in the stored state | Not built: it needs a common clock, must outlast an unbounded wait for the store, and survives a crash of its owner |
| **Retain the lock across the repeated request, with a timeout** | Chosen. The wait for the lock no longer lies between request and acceptance |

The first overtaken answer retains nothing, because it is the usual way to learn another process's floor. We had rejected this option since a
stalling mirror would block every tab. But the lock belongs to the search, whose hedges continue, so the first answer from any node releases it.
Other lookups wait for the timeouts, 1 s and then 5 s, only while no node answers that search.

In the tests, each response waits for another client's lookup of a newer version, from the third on for at most 300 ms. Without the retention, the Java query
had not ended after 60 s. TypeScript needs a second lock, because an IndexedDB transaction cannot span a request. With a state file that
costs about 1 ms per lookup. The floor is still compared inside the update, so losing that lock costs only progress.

## The TypeScript client

Measuring it against a real cluster found three faults that its virtual-time tests could not:

- Node used HTTP/1.1, so a lookup and its time request needed a connection each: 34 per new client, and 23 with HTTP/2.
- undici then sent one request at a time, until `pipelining` was raised.
- It had Java's threshold for a slow race, but applied it to a response instead of a handshake. Most new clients
  therefore raced again, which showed as one new connection per warm lookup.

## Rejected without building

- **Asking the origin after a count of failures.** A region that refuses connections produces 32
  failures before one distant mirror can answer.
- **Ending the search with the budget.** It breaks the promise that one honest mirror suffices. The
  sweep that replaces it starts only after 10 s, which is the price of surviving overload.

## Lost regions and one honest mirror, before 0.5.0

These figures **predate 0.5.0** and its selection policy. They had the Java client (`--profile java`), and delays without congestion windows or loss.
Each row is one run unless it says otherwise, under read and write load, and no answer was wrong. All but the first ran beside other work.
The target of `bench region-loss` for the worst 10 s is a p99 of 750 ms.

| Command | Scenario | Result |
|---|---|---|
| `bench region-loss` | One region's mirrors fall silent, then a second's, and their clients restart | All 30,184 lookups succeeded. Worst 10 s: p99 870 ms, and 0.05% at the origin; worst second: 1,472 ms. One version signed per second and a write p99 of 0.99 s, as without the loss |
| `bench region-loss --mirrors 80 --mirror-coverage 1 --records 5000 --rate 600 --clients 1200 --edit-rate 20 --warmup 50 --duration 40` | The same | Release 0.3.0, three runs on 8 processors; all 72,377 lookups succeeded. Worst 10 s: p99 781, 794 and **1,037** ms (target then 1 s); 0, 0.017% and 0 at the origin (target 0.1%). One version signed per second; write p99 1.0 s |
| `bench region-loss --lost-regions 8 --origins 3 --mirrors 16 --mirror-coverage 1 --records 5000 --rate 150 --clients 2000 --edit-rate 30 --warmup 25 --duration 50 --origin-uplink-mbps 1` | Every mirror falls silent for 25 s, and the origin is overloaded | The origin served 680 lookups, about a fifth; the others failed. All its 6,266 refusals had `Retry-After`, and 2 attempts got no response. One version signed per second; write p99 1.05 s |
| `bench honest-mirror` | 1 honest full mirror, 140 lying and 1,259 silent ones. Clients cannot reach the origin. 300 edits/s, and 134 lookups/s on the honest mirror | On 8 processors. All 16 new clients found it: median 32 s, slowest 56 s. All 10,007 other lookups succeeded, with a p99 of 1.0 s |

`bench client-policy` measures racing and hedging on real mirrors; see
[tail-latency.md](tail-latency.md) and [routing.md](routing.md).
