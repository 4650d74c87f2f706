# The tail of the lookup, and a revision of the policy

Only the nonce in the lookup is in release 0.5.0. The other changes stayed in `experiments/policy-revision/revision.patch`, which applies to dd62d7f, because one simulator test still failed with them.
[bugs/k6-origin-stampede.md](bugs/k6-origin-stampede.md) says which were adopted later.

## The tail by cause

We logged every policy event of one `bench network --no-peers --warmup 50 --duration 20 --seed 1` on release 0.5.0, with an initial window of 10 packets and on a busy host.
The generator stalled when half of the fleet was lost, so the run is invalid as a benchmark. These shares of all lookups are from before that.

| Cause | Over 150 ms, no loss | Over 200 ms, 1% loss |
|---|---|---|
| A new client whose first race found a nearby mirror; it then waits for the time proof | 2.0% | 0.9% |
| A warm or cold client whose first mirror answered late | 1.4% | 1.5% |
| A new client that needed a second race (about 560 ms) | 0.15% | 0.14% |
| A hedge of another client, or another region | 0.05% | 0.21% |

## The nonce in the lookup

| Option | Decision |
|---|---|
| The answer waits for the proof | Not built. Without an origin node in the region it takes 240 ms, so the race's 14 distant handshakes complete |
| The proof follows the answer in one body | Not built. Both clients would need streamed responses |
| **The lookup starts the relay. A proof that is ready goes into a header; otherwise the time request joins the relay** | Chosen. Older mirrors ignore the parameter, and the time search and its bound of 6 requests are unchanged |

Simulated with the patch's model, one seed: the new clients' p50 falls from 196 to 145 ms, their p99 from 546 to 507, and the steady p99 from 200 to 185.
Each mirror that a starting client reaches relays one nonce. Sharing a nonce between requests makes roots look older by at most 1 s.

## The workload of 0.4.0

The patch restores 60% forwarding, the share of slow holders, the client counts, and time requests that cost as much as a lookup and can be shed. The product's policy then fails two of 43 cases:
mirrors near their capacity send 0.88% to the origin (limit 0.5%), and one of 40 clients is still on the origin 5 s after the mirrors have returned.
**Tail probes cause the first,** and the patch fixes it. We did not find the cause of the second, which also fails with the patch.

## Each rule's gain

Simulated; means of 3 seeds, or of 12 where starred. Each row compares neighbouring intermediate policies, not the final patch.

| Rule in the patch | Figure | Without | With |
|---|---|---|---|
| No tail probe outside browsers | Near capacity: origin's share* | 2.6% | 0.07% |
| No tail probe while the fastest quarter of the responses shows queues | The same* | 2.6% | 1.3% |
| Nearby hedges go to the region that failed first, which is reachable | Four regions lost at peak: origin's share | 2.6% | 1.8% |
| Distant hedges go to different regions | The same | 2.4% | 1.8% |
| One nearby hedge, not two, while a known mirror is pending | The same; steady handshakes per lookup* | 2.5%; 0.156 | 2.2%; 0.151 |
| Repeated probes of a region ask two mirrors, and are free | Half silent: clients in another region* | 0.53% | 0.04% |
| After an overload, a client on the origin probes every 4 s at first | Far above capacity: connects per lookup*; origin's share* | 0.96; 61% | 0.88; 65% |
| The newest search takes over the scan, not the oldest | One honest mirror in 1,400, 5 lookups/s with a 10 s deadline: median and slowest of 20 clients | 239 s; over 300 s | 35 s; 71 s |
| The scan repeats the round that a deadline cancelled | The same at 1 lookup/s: slowest | 118 s | 72 s |
| The scan asks mirrors that responded to an earlier search | The same, if that mirror sheds one request | 180 s | 76 s |

The whole patch lowers the origin's share with four regions lost from 3.7% to 1.5%, and the p99 from 1,771 to 1,420 ms. **It makes the overload of 8 regions worse:** 33% at the origin instead of 30%.
Its last change, two free probes for a client on the origin, did not fix the failing test, and raised the connects far above capacity to 1.02*, against a limit of 1. Undo that first.
After applying the patch, regenerate the decision vectors with `-Dfinchpost.update-vectors=true`.

## Tried and dropped

`switches.patch` has most of these, for commit 066ef919.

| Option | Result |
|---|---|
| Three mirrors per region in a race | Steady p99 161 instead of 185, and new clients' 389 instead of 507. But 36% more connects, and 5.5% at the origin instead of 3.7% with four regions lost |
| The second race after 175 ms, not 255 | New clients' p99 432. Far above capacity, 1.05 connects per lookup instead of 0.96 |
| Replacing each failed attempt at once | No consistent gain over 3 seeds |
| Cancelling a race at the first TCP handshake | Overload of 8 regions: 10% at the origin instead of 26%. The largest gain there, but `fetch` cannot observe it |
| Starting on the origin for 3 s at first, not 30 s | Halves the origin's share near capacity, but adds 600 ms to the p99 far above it |
| Asking the origin 500 ms later after a refusal | 2.0% instead of 2.5% with four regions lost, and 500 ms more at the p99.9 |
| Sending a tail probe only on an established connection | No gain. A wrong guess: the handshake has ended before the probe is due |

## What still misses

| Target | Roofline | Bottleneck |
|---|---|---|
| Steady p99 of 150 ms | 0.75% of the lookups need 240 ms | New clients far from an origin node leave 0.25% for slow holders and second races |
| Origin outage: p99 of 600 ms | The answer plus 1.2 s | The wait for a silent origin node. Mirrors can lie that there is no signer, and a distant origin node needs 450 ms, so a shorter wait weakens freshness |
| A browser's scan of 1,400 silent mirrors | 33 minutes, projected | 96 sockets, each of which the kernel keeps for 135 s |
| Overload of 8 regions | | The distant handshakes of new clients' races |
