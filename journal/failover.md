# Client failover

## Problem

A client must leave a dead region within a second, find one honest mirror among 1,400, and spare the
origin. It sees only its own few requests, and a silent mirror looks exactly like an overloaded one. Every
rule that speeds up failover therefore also amplifies an overload. The final rules are in
[docs/client.md](../docs/client.md), and current figures in [docs/performance/network.md](../docs/performance/network.md).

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
close, so 150 lookups/s became about 1,250 origin attempts/s, time requests included. Deferring it is untried.

## One honest mirror among 1,400

With 140 liars, the benchmark stalled during start-up. It ran 50 mirrors per process, silent ones included, so
28 JVMs each warmed up for five running mirrors. They saturated 9 processors, and the first
synchronisations timed out. The process count now follows the running mirrors, which gives 3 JVMs, and the
run ends in about 3 minutes on the same processors. The number of liars hardly changes the search: its
median was 33 s with 7 and 34 s with 140.

## Rejected without building

- **Asking the origin after a count of failures.** A region that refuses connections produces 32
  failures before one distant mirror can answer.
- **Ending the search with the budget.** It breaks the promise that one honest mirror suffices. The
  sweep that replaces it starts only after 10 s, which is the price of surviving overload.
