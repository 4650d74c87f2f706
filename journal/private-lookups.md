# Private lookups

**Problem.** Every volunteer sees a shopper's address and shop. The targets for hiding one from the other: a private score's p99 at most 45 ms above a direct score's,
under half the volunteers' bytes of a direct page, and no cost for direct lookups. One more regional round trip is 30 ms, which is the limit.
[docs/private-lookups.md](../docs/private-lookups.md) has the design, and [its figures](../docs/performance/private.md) have the method.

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
