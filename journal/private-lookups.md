# Private lookups

**Problem.** Every volunteer sees a shopper's address and shop. The targets for hiding one from the other: a private score's p99 at most 45 ms above a direct score's,
under half the volunteers' bytes of a direct page, and no cost for direct lookups. One more regional round trip is 30 ms, which is the limit.
[docs/design/private-lookups.md](../docs/design/private-lookups.md) has the design, and [its figures](../docs/performance/private.md) have the method.

## Where the time went

`bench private` on a busy machine: 60 mirrors in 3 regions, 400 lookups/s, one run each. Waits are in ms.

| A new client gets its gateways' keys from | Direct score, p99 | Private, p99 | Added | Private: new clients' p50 | Cold p99 | Warm p99 |
|---|---|---|---|---|---|---|
| The relay, as signed entries | 130 | 194 | **64** | 178 | 191 | 122 |
| `client.json`, and the relay only after a failure | 131 | 163 | 32 | 129 | 178 | 106 |

A new client's lookup had six round trips: TCP, TLS, the entries, two hops, and a holder for over half of the scores. New clients are 2% of the lookups, so they were the p99.
With the keys in the configuration, the p99 is a cold lookup that the gateway forwards: five round trips, against four for a direct one.
The second run also has the time proof straight from the shield, which took 28 ms off a new client's direct lookup. In the first design that proof arrived during the two hops anyway.

The price is about 100 bytes per mirror in `client.json`; the extension keeps them in the script that only private mode loads. A configured gateway may be offline, as 20% are here,
so one new client's pair in five gets a 404 from the relay, and the race of three covers that.

What remains is the holder's hop. Choosing the gateway by shard would remove it, but would tell the relay four bits of the company.

## Decisions

- **No second policy.** An attempt's node is the relay, so hedges, backoff, the breaker and the scan apply unchanged. The health table got two methods, for the gateway.
- **The gateway must not ask the relay.** The first design let a gateway forward as usual, and its holder can be the relay. That mirror then receives the plain query between the request that it relayed and the response,
  without any collusion. The client now names the relay's operator inside the ciphertext, where the relay cannot change it. The mutant `relay-as-holder` removes this.
- **Eight gateways per relay, by a hash that covers the day.** With a free choice among 175, about four clients would share a pair, which is nearly a pseudonym. Volunteers choose their ids, so a hash of ids alone could be searched for a permanent pair.
- **A failure that either hop can cause counts against both.** If the client tried the relay's next gateway instead, a relay with accomplices among 10% of the mirrors would reach one in 57% of the cases (1 − 0.9⁸), not 10%. It still gets a new draw whenever it is selected again.
- **The relay's route is in the class `client`.** `forwarded` would make every browser a known address, with the priority of a node. The gateway's route is `forwarded`.
- **Status 424 for a failed gateway,** because Chromium backs off after a 503 and its neighbours.
- **No `Content-Type` from browsers.** It needs a preflight, and requests bypass the cache.
- **The badge asks for no counts,** whose size depends on the company. So it says "No score" where a direct lookup proves "No reviews".
- **A request is padded to 256 bytes, not 512.** That saved most of 470 of 7,640 bytes per lookup. A subdomain's request is then larger, which its response's size showed anyway.
- **The gateway key derives from `mirror.key`.** A restored or moved mirror keeps working, and there is no new file. There is no forward secrecy; rotation would need overlapping keys in the directory.
- **HPKE is a separate script in the extension,** 119 KB before minification. A service worker has no `import()`, and can later import only what it imported during its installation.

## A wrong guess

The first run reported 2,027 wrong answers. The tracer did not pass on its clients' filter, so the checker expected reviews in lookups of scores.

## Choosing the pair, and limits at a mirror, at `7a349fac`

1. The selection policy picks the relay as it picks any node, with `nearby_millis` and `min_hedge_millis` doubled.
2. The relay's gateways are the eight active mirrors with the lowest `SHA-256("DAY/RELAY_ID/GATEWAY_ID")`, those of its region first. `DAY` counts days since 1970.
3. The client keeps those that have a key and another operator, by `gateways` in `client.json`. If that has none, or the pair fails, it reads the signed entries from the relay, which costs a round trip.
4. It uses one at random, for as long as that has no penalty in the health table.

| Failure | Effect |
|---|---|
| The decrypted answer is forged, or says "busy" | The gateway gets the penalty, and the relay another gateway |
| It is below the floor, twice | The relay gets another gateway |
| The relay says "busy", or is silent | As for a direct lookup |
| Anything else, such as status 424, a failed decryption or an expired root | Both get the penalty, so that a relay gains little by failing its gateways |

Browsers omit `Content-Type: message/ohttp-req`, which would cost a CORS preflight.

A relay contacts only online mirrors of the signed directory, and copies no header. It admits requests in the class `client`, and a gateway in `forwarded`.
Both count against the uplink, memory and monthly caps. At most 1,024 relayed requests are pending, shared fairly among addresses, for up to 4 s each.
While clients use it, a relay stays connected to its eight gateways. The metrics are `finchpost_relayed_lookups_total` and `finchpost_gateway_lookups_total`.

## The first measurement

`bench private` runs direct pages, direct scores and [private scores](../docs/design/private-lookups.md) in turn on the fleet of [`bench network`](../docs/performance/network.md), with its faults and modelled browsers. A score is the badge's query.
Volunteers' bytes are all that the honest mirrors send, to clients and to each other, per lookup.

```sh
./finchpost bench private --json --mirrors 60 --regions 3 --origins 3 --shields 3 --rate 400 --clients 800 --records 30000 --mirror-coverage 0.25 --warmup 25 --duration 20 --seed 1
```

One run on a busy machine. No answer was wrong, and no lookup failed.

| Figure | Direct | Private | Target |
|---|---|---|---|
| A score's p50; p99 | 63; 131 ms | 66; 163 ms | 45 ms more at p99 |
| Volunteers' bytes: a direct page, a private score | 15.4 KB | 7.2 KB, or 0.47 | 0.5 |
| The same without the feed's 1.4 KB | 14.0 KB | 5.8 KB, or 0.41 | |

Other load disturbed this run's pages. Against the 14.25 KB of an earlier run, the ratio is **0.50**, or 0.45 without the feed.
A run with 160 mirrors in 8 regions was invalid, because the generator stalled. An idle machine, the peak and packet loss are not measured.

On loopback and a busy machine, Chromium's extension takes 22 to 27 ms for a private score and 17 to 18 ms for a direct one (three medians of 60).
