# Shields

## Problem

Every time proof ended at an origin node. With the [region prior](../docs/design/selection.md#region-prior) in place, 87 to 90% of the slowest 1% of lookups waited for one: a new client's
nonce went to a mirror, and from there 150 ms to another region. With the origin down, a new client waited 6 s to learn that nobody signs. And the origin's requests grew
with the clients, since 1,400 mirrors may send 20,000 batches a second.

The roofline is 120 ms: three round trips of 30 ms for a cold lookup, and one more inside the region for whatever the mirror must fetch. So the signer must be in the region.
The design follows Roughtime's delegation; [docs/guides/shields.md](../docs/guides/shields.md) has its invariants.

## The whole gain

`bench network --mirrors 80 --mirror-coverage 0.5 --rate 500 --warmup 25 --duration 12 --no-peers --conditions origin_outage`, with `--shields 0` and `--shields 8`
alternately on an idle machine of 32 cores, at `1fb00b05`. That is half of the default fleet, and about 6,000 lookups per steady figure. The clients had the prior and the policy of 0.6.0.

| | No shield | One per region |
|---|---|---|
| p99 | 186, 186, 248 ms | 133, 154, 153 ms |
| p99 with the origin down for 24 s | 5,606 ms in each run | 130, 133, 131 ms |
| The slowest 1% that waited for a time proof | 90, 87, 89% | 52, 30, 31% |
| The slowest 1% that another region answered | 23, 31, 25% | 30, 78, 72% |
| Bytes per lookup | 10.6, 10.7, 11.6 KB | 9.9, 10.6, 10.0 KB |
| The origin's egress in copies | 11.9, 6.9, 6.9 | 6.9, 6.7, 6.9 |
| Wrong answers; failed lookups; lookups that a shield answered | 0; 0 | 0; 0; 0 |

The runs have different seeds. In the two that miss 150 ms, the tail is mostly answers from other regions, which is the selection policy's choice and not a signer's.

## Each part

`experiments/shields/measure-relay` sends nonces to the mirrors of `cluster up --origins 1 --mirrors 8 --regions 4 --delays`, with 0 or 4 shields. It has no delay of its own, so
the wait is the relay's. Each row is one run of 3 to 15 s on four cores of a **shared, loaded machine**; the medians and rates are informative, and the p99 is not.

| Part | Without shields | With |
|---|---|---|
| Delegated signing: median wait at 50 nonces/s | 154 ms | 35 ms |
| The same at 1,000 nonces/s: all requests to the origin per second | 987 | 15 |
| Holdover: nonces refused after the origin is killed | All | 0 of 2,303; median 34 ms |
| Failover: nonces refused when a region's shield is killed | | 0 of 726; the slowest took 158 ms, at another region's shield |
| Batching the origin's proofs at 1,000 nonces/s: requests to the origin per second | 973 | 313 |
| The cost of that: median wait at 50 and at 1,000 nonces/s | 154; 152 ms | 189; 205 ms |

So clients of 0.6.0 pay one regional round trip, and the wait for a batch, to bound the origin's load. The bound of 300 batches a second is a token bucket that the shields divide, so it does not
depend on the number of clients; it was not run at 1M or 10M of them. Those clients still send their key-epoch checks to the origin, and mirrors of 0.6.0 their nonces.

A mirror also probed each origin node every 45 s, which at 14,000 mirrors and five nodes computes to 1,556 requests a second. It now probes the shields instead.

Supply by shields was tested only in virtual time. Behind 20 stalling holders, none of 3,000 sections came from the origin, and with four working holders the shield got none.
Its gain for repair, seeding and the feed is not measured.

## Choices

| Question | Chosen | Rejected, and why |
|---|---|---|
| How an operator makes one | An invitation with `--shield` | Promoting an enrolled mirror by id: a volunteer can take an id first. A command on the shield's machine: it would need an operator's credential there |
| Its weight | 0, which 0.6.0 ranks with penalised mirrors | Its uplink, 1,000 against a volunteer's 40: old clients would send it most lookups of a small region. The price is that a weighted search never reaches a shield, so mirrors list shields separately |
| The delegated key | The shield's directory key, under its own signature context | A key per start: whoever reads the directory key can obtain a delegation for another, so it adds a protocol step and no protection. With the directory key, a stolen feed credential is useless |
| Its time | In the delegation's response | A separate proof: the two could be of different key epochs |
| Health records | One per shield and kind of proof | The record that forwarding uses: the origin's proofs take 180 ms through a shield that signs in 30, and an outage refuses only them |
| Its feed | First in the existing queues | A slot per shield: eight copies exceed the origin's budget, and mirrors of 0.6.0 compute the same schedule |

## Wrong first designs

- **The key-epoch check at `/v1/root`.** A shield is fed by volunteers and reads its origin nodes from the directory, both of which a thief of the online key can sign. It would then serve
  the thief's fresh roots to every check. Hence renewals only at configured nodes, and a route that a shield refuses without one.
- **Confirming for only 10 s after a renewal.** In an origin outage, every client would then ask every shield. Confirmation lasts for the holdover instead, and ends early when the origin shows a later epoch.
- **Reusing the proof that relays form no cycle.** It assumed that a direct route ends at a signer. A shield that relays through a mirror which asks that shield breaks it, hence `relayed=1`.
- **Shields after the requests for manifests alone** in the fallback queue. A test with 399 such volunteers starved the shield that could have supplied them.

## Routes of a nonce, and supplying mirrors, at `7a349fac`

| The request accepts | A mirror asks | A shield |
|---|---|---|
| A delegated proof | Up to three shields, nearest first; then the origin | Signs at once. If it cannot, it asks as a mirror does |
| Only the origin's | The same, in separate batches | Relays to the origin |

Further shields are asked as hedges, but the origin only when all have failed or after 0.75 s. A shield that sends a forged proof gets no nonce for 10 minutes.
Without any signer, a mirror relays through a feed upstream. A mirror marks its request to a shield with `relayed=1`, and the shield
passes a marked request to nobody but the origin, so routes have no cycle. While a mirror reaches a shield, it keeps no idle connection to the origin.

| Need | A shield is asked |
|---|---|
| A section, or a repair step | When the region has fewer than two usable holders, and wherever the origin would be asked next |
| An overdue feed topic | For up to 2 s, when the origin would be due. If the topic is still overdue, the origin follows at once |

Shields take turns in the origin's slots like all holders, and prefer each other as upstreams. They go first in every mirror's subscriber table and in the origin's
fallback queue, whose budget is unchanged, so the origin's egress is too.

## Batch rates, at `7a349fac`

with the same hedging, and verifies the proof. Without one it relays through a feed upstream. A token bucket decides when to batch: a nonce is sent at
once if there is a token, and otherwise joins the batch that leaves with the next token.

| Node | Burst | Sustained batches per second |
|---|---|---|
| Mirror | 8 | 20,000 per reachable shield, or for the origin, divided by the number of mirrors; at most 200 |
| Shield, to the origin | 8 | 300 divided by the number of shields, at most 200 |
| Origin node or shield | 8 | 1,000 signatures |
