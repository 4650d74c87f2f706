# One client policy

## Problem

Release 0.4.0 had two algorithms with 131 constants, one rule for each benchmark failure ([failover.md](failover.md),
[admission-control.md](admission-control.md)). The Java one watched handshakes, which a browser cannot, so the fleet's figures did not describe the extension.
Both also broke the availability promise: they gave up on a busy mirror after 5 s, repeated one busy mirror while other regions idled, demoted
every mirror for a proxy's block page, and kept a region 80 ms away for a day.

## Decision

One class maps an event to actions, without I/O, in both languages ([docs/design/selection.md](../docs/design/selection.md#selection)). It has about 40 parameters, and the
directory refresh and the code around it about 15 more constants. The simulator now drives that class in one thread, instead of whole clients on virtual threads.
It records `test-vectors/decisions.json`, which the TypeScript port replays. To make that possible, the policy uses integers and a generator whose products fit a double.

## Each rule's own gain

`scripts/simulate-selection`, one seed, with one rule removed at a time: by a parameter, or by a system property after
`git apply experiments/policy-ablation/switches.patch` at commit 58566848. The rows predate the changes listed below. Runs of nearly equal policies differ by
about 10 ms in the steady p99, and by 1 point in the origin's share. "Peak" is four regions lost at peak. "Overload" is the model of
[admission-control.md](admission-control.md#eight-overloaded-regions), in which a handshake costs four lookups of 4 or 8 ms.

| Without | Scenario | With | Without |
|---|---|---|---|
| Hedges (`min_hedge_millis=4000`) | Steady p99; at 1% loss; two regions lost | 145; 263; 609 | 198; 323; 4,455 |
| The second mirror per region of a race | Steady p99; with close regions | 145; 147 | 244; 176 |
| The second mirror of a cold start | After an hour: p50; p99 | 98; 605 | 105; 668 |
| Three distant mirrors in the failover round, not one | Two regions lost: p99 | 609 | 851 |
| Eight in later rounds, not one | The same: p99.9; origin's share | 1,102; 0 | 1,296; 0.18% |
| Time requests on the lookup's connections | Steady p99; new clients' p50 | 145; 131 | 188; 170 |
| Probes of other regions | Regions 60 and 100 ms apart: lookups in another region; p99; warm p99 | 0.39%; 147; 73 | 9.0%; 188; 97 |
| Any probe for nearness | The 20 s after two lost regions return: lookups in another region | 3.7% | 18.7% |
| Probes for lag | A tenth of the mirrors freeze: their share of 60 s | 4.4% | 10.9% |
| The token bucket | Overload, 8 ms: origin's share; connects per lookup | 74%; 1.2 | 100%; 6.6 |
| Starting on the origin after it has answered | Every mirror lost: p50 | 154 | 2,630 |
| Three later rounds before the origin, not one | Peak: origin's share; p99 | 3.1%; 1,687 | 11.8%; 1,105 |
| Sharing the connections of concurrent searches | Peak: origin's share | 3.1% | 4.8% |
| Repeating a race only in the region that failed first | Overload, 4 ms: origin's share | 25% | 31% |
| A percentile of 16 samples, not the last one | The same; connects per lookup in one such region | 25%; 0.53 | 29%; 0.95 |
| Narrow rounds after a refusal | The same | 25% | 29% |
| Counting a loser's wait as a sample | The same | 25% | 27% |
| Following the winner of a concurrent search | Peak: origin's share | 3.1% | 4.0% |
| Three preferred mirrors, not one | 1% loss: lookups in another region | 0.07% | 0.15% |
| Penalties (`penalty_count=1`) | Steady, and one overloaded region | | No difference |

The last four gains are within or near the noise. Penalties stay because a mirror that has forged should not get the next query. The connection limit, the share of repeats and the
scan's stored position protect promises, not latency, and `SimulatedPolicyTest` asserts each. Narrow rounds have a price: with one region busy, the p99.9 is 1,381 ms instead of 589.

## Tried and dropped

| Option | Result |
|---|---|
| A hedge on a new connection after the warm delay (`warmHedge`) | At 1% loss, p99 247 instead of 263 and warm p99 206 instead of 252. But it fires for every connection that has closed unnoticed: 0.177 handshakes per lookup instead of 0.157, and a region near its capacity sent 0.53% to the origin instead of 0.28% |
| Halving the tokens at each refusal (`halveTokens`) | Overload: 21% at the origin instead of 25%. Peak: 5.2% instead of 3.1%; one busy region: 2.2% instead of 0.16% |
| After a refusal, asking only other regions | One region near its capacity, the others silent: 4 to 5% at the origin, because no nearby mirror was tried again |
| Hedging at the 75th percentile itself | It lies between the local and the forwarded response time, so it needed a lower bound from the least sample, which does not rise in an overload |
| Probing all regions each time, at intervals that grow with their number | With half of the mirrors silent, 4.5% of new clients were still in another region after 20 s. Skipping the regions that have answered gives 0.6% |

## Wrong guesses and faults

- **That the hedge after the warm delay drove the overload.** Removing it changed the 4 ms row by a point. The cause is the race of new clients: once a nearby
  answer takes over 150 ms, all 14 distant connections reach TLS. Release 0.4.0 cancelled them at the first handshake, and had 0.6% at the origin where this policy has 25%.
  **That is a real loss for the Java client, and what a browser always paid.** The measured cost of a handshake is nearer 1.5 lookups than 4, so "peak" uses that.
- **That one nearby mirror suffices in the failover round.** A client that returns after an hour had a p99 of 605 ms. With two it is 358.
- **That a refused time request may shorten the wait for a proof.** It gave a p99 of 596 ms in an origin outage. But liars can refuse too: a fault test then accepted an expired
  root while the origin's proof was on its way. A pending origin request now gets the full 1.2 s, so an outage with silent hosts has a p99 of 1,295 ms.
- A stored backoff of an origin node outlived a clock that was set back, and delayed a lookup by 90 s. Long ones are now dropped when the state is loaded.

## Expired roots

The first policy took one expired root from three operators as proof of an origin outage: the search failed early, and its scan slowed to one connection a second.
Three liars that replay a root look the same. They hid an honest mirror among 40 when the search failed after 5 s, and among 1,400 when it failed after 15 s.
The rule is removed, with its parameter and its kind of failure, and `chaos --scenarios colluding-mirrors` passes with both clients.

| Simulated, with the Java client's connection limit and a deadline of 10 s | With the rule | Without |
|---|---|---|
| Handshakes per lookup at 1.3 lookups/s per client: first 20 s after the roots expire; 60 s later | 1.3; 1.3 | 7.0; 14.4 |
| Handshakes of one lookup that follows a failed one | 7.8 | 456 |
| A fleet at peak, 10 s after the origin has returned: p99; origin's share | 468; 2.5% | 468; 3.3% |

**That is a real cost to volunteers in an outage of over 5 minutes,** during which no mirror can serve anyway. A browser's limit of 32 connections in 5 s allows about 64 per such lookup.
Overlapping lookups cost less each because only the oldest scans, and the scan's width restarts at 2 whenever that one ends. They also need longer to find a lone honest mirror.

Not built: slowing the scan only after one full pass. A mirror that caught up after that pass would stay hidden for up to 23 minutes, and a browser needs over 20 failed lookups to complete a pass.

## Six time requests

A client that raced 8 regions started 16 time requests, and relied on cancelling the distant ones before their connections opened. With slow nearby mirrors, or on loopback, more than 6 were sent.
`fetch` does not show whether a cancelled request was sent, so the only sure bound is on the requests started.

| Simulated; time requests in a race | Steady p99 | New clients' p50 | At 1% loss: p99 | Handshakes per lookup | Origin down: p99 |
|---|---|---|---|---|---|
| On all 16 connections; no bound | 155 | 131 | 263 | 0.157 | 500 |
| On the first 2, 3 or 4 | 189 to 192 | 165 to 174 | 280 | 0.181 to 0.195 | 499 |
| **None, until a mirror has answered** | 188 | 170 | 280 | 0.153 | 625 |

**The bound costs a new client one round trip, and the steady p99 33 ms.** The lookup now [carries the nonce](policy-revision.md#the-nonce-in-the-lookup), which returns that round trip.

A test of the bound once saw 11 requests, from two searches. A probe had read the test's clock between the updates of its two offsets, which looked like a clock step and ended the remembered outage.
Widening that gap to 50 ms failed 80 of 100 runs. A thread paused between its two reads has the same effect, so the Java client now reads again.

## Tail probes

A lost last packet costs a retransmission timeout of 200 ms, unless a later packet reveals the gap. So a client whose answer is late on an open connection requests the root there.

`bench network --regions 2 --mirrors 10 --mirror-coverage 1 --origins 1 --records 5000 --rate 200 --edit-rate 20 --warmup 20 --duration 40 --no-peers --seed 2`, with the Java client,
one run each on a busy host. The last two columns are simulated, for one region at 84% of its capacity.

| Tail probes | At 1% loss: warm p99 | p99 | Without loss: p99 | Near capacity: p99 | Origin's share |
|---|---|---|---|---|---|
| None | 250 | 314 | 286 | 309 | 0.42% |
| For a token, while half of the budget is left | 146 | 291 | 288 | 410 | 0.51% |
| **Free, while the budget is full** | 145 | 291 | 285 | 344 | 0.23% |

The second form failed the test of mirrors near their capacity (0.58% at the origin; the limit is 0.5%). In the simulator, probes add 0.1 requests per lookup, about the share of connections that have closed unnoticed.
With a quarter of the shards on each of those 10 mirrors, lookups needed 1.4 attempts, and the second form gained little: 366 ms instead of 382. No browser was measured.

## On real mirrors

One run each over the emulated network, at a small scale and on a machine that other work shared. No lookup failed, and no answer was wrong. With four mirrors per region, one faulty
holder already sends forwards to another region, so the steady p99 says little about the policy. Release 0.4.0 was not run beside these, and they predate the three sections above.

| `finchpost bench` | Result |
|---|---|
| `network`, 32 mirrors, 200 lookups/s | p99 251 ms, and 366 at 1% loss. Origin outage: 1,299 ms, with 1.28 times the handshakes. Half of the fleet lost, worst 10 s: 1,299 ms, nothing at the origin |
| `region-loss`, 32 mirrors, 300 lookups/s | Worst 10 s: p99 765 ms, and 0.7% at the origin (25 lookups in the whole run) |
| `overload`, 24 mirrors, 750 lookups/s | Worst 10 s: p99 2.9 s, 4.3 attempts per lookup, and 97% at the origin |
| `honest-mirror --lying-share 0.01 --edit-rate 20 --rate 40` | All 16 clients found it: median 38 s, slowest 68 s. The other clients' p99 was 3 s, which we did not explain |

The first run of `network` was invalid: the generator closed replaced clients on its arrival thread, and closing now waits up to 1 s for probes.

## Not reached

The simulated steady p99 is about 190 ms against a target of 150, and 280 at 1% loss against 200. New clients far from an origin node are 0.75% of the lookups and need 275 ms without any loss, which leaves a
quarter of a percent for every lost packet. Half of the fleet lost sends 3.3 to 9.2% to the origin, against 2%: a later turn for the origin trades that for a p99 above 2 s.

`SimulatedPolicyTest` forwards 28% of the lookups, where the tests of 0.4.0 forwarded 60%, so its workload is easier. With 60%, one of its 40 cases fails: mirrors near their
capacity send 0.65% to the origin, against a limit of 0.5%. Before tail probes it was another: 1.001 connections per lookup far above the capacity, against 1.
[policy-revision.md](policy-revision.md) has the cause, and [bugs/k7-policy-workload.md](bugs/k7-policy-workload.md) the later fix.
