# One health table per client

## The problem

A browser's p99 was 609 ms against a roofline of 120: 4.8% of the lookups need a handshake and one more hop. An overload sent most lookups to the origin.
The policy had 51 parameters, kept most health per search, and a second scheduler delayed its timers. [docs/design/selection.md](../docs/design/selection.md#selection) describes what replaced it.

**The code did not shrink.** The aim was half. The Java package has 2,699 lines, against 2,693 and the scheduler's 230. It has 25 parameters, but also 39 named constants, some of them former parameters.
It does more: shields, queue times, a breaker, and its own timeouts. The stored state has its old format.

## Results

Simulated browsers, one seed, p99 in ms. The new columns include the region prior, which by itself gives [most of the steady gain](region-prior.md).

| | 0.6.0 | Without shields | With shields |
|---|---|---|---|
| Steady | 609 | 172 | 137 |
| 1% loss | 641 | 247 | 175 |
| Origin silent | 6,110 | 5,602 | 137 |
| Two regions lost | 811 | 779 | 779 |
| One region busy | 795 | 686, and 0.12% failed | 167 |
| Four regions lost at peak | 1,846 | 1,956 | 1,643 |
| Every second mirror lost at peak | 3,805 | 2,384 | 597 |
| Near capacity (`cpu 4 ms`) | 2,288 | 2,494 | 1,730 |

| The only honest mirror among 1,400: mean; worst of 40, in s | 0.6.0 | Now |
|---|---|---|
| Browser, the others silent, lookups of 10 s | 1,576; 3,858 | 1,316; 3,297 |
| Browser, the others "busy", lookups of 10 s | 333; 726 | 181; 335 |
| The same in one lookup | 214; 371 | 188; 339 |
| Java, silent, lookups of 10 s | 27; 40 | 26; 38 |
| Java, "busy", one lookup | 17; 21 | 17; 21 |

One run of `bench network --no-peers --duration 20 --warmup 40` on an idle machine, with 160 mirrors and 8 shields, preceded the last three rows of the table of faults below.
Its p99 was 138 ms, 175 at 1% loss and 129 with the origin down, at 12.2 KB per lookup and with 0.1% at the shields. No lookup failed.
Of the slowest 1%, 83% had a handshake, 61% a slow response, 45% a new client, 36% another region, 30% a wait for the time proof, and 11% a hedge. So the tail is the roofline's cold lookup and the wrong priors.
[overload.md](../docs/performance/overload.md#results) has the overload on real sockets.

## Each change by itself

Simulated, by changing one parameter. The stampede is twice the uplinks' capacity, without shields, and its browsers make 1.3 lookups/s.

| Without | Figure | With | Without |
|---|---|---|---|
| The hedge (`min_hedge_millis=135`, which also delays the failover) | p99 at 1% loss; KB per lookup | 175; 14.3 | 248; 13.4 |
| The third mirror of a cold start | p99 at 1% loss | 175 | 197 |
| The second too | The same | 175 | 216 |
| Queue thresholds (`loaded_queue_millis=100000`) | Stampede: timely goodput; attempts | 0.71; 2.0 | 0.55; 2.8 |
| The breaker and the origin's delay (`overload_millis=1`) | The same; attempts at the origin | 0.71; 2.0; 0.05 | 0.57; 4.9; 1.6 |
| The token bucket | The same | 0.71; 2.0; 0.05 | 0.70; 2.1; 0.05 |

A per-client budget hardly matters in a large population, because each client spends little. Late retries matter: they take capacity from lookups that could still be timely. So the breaker favours the newest lookup.

## Faults on the way

| First form | Result | Now |
|---|---|---|
| Every refusal restarts the breaker's backoff | With one busy region, new lookups kept it open, and 4.4% failed | Refused first attempts delay only older lookups' retries |
| A client stays on the origin once it has answered | 21% at the origin in a stampede: new browsers see only shed handshakes | After refusals it stays only if they continue for `overload_millis` |
| Closed connections raise the backoff to 30 s | A few lookups failed near capacity | They raise it to 1 s |
| Response times decide whether a region is near | Queues caused probes of all regions, and 20% of Java's lookups at the origin | The reported queue time is subtracted, and a TCP handshake counts |
| Every client holds its rounds while three downloads are pending | Three stalling mirrors cost 10 s | Only a browser holds them; others cancel all but one when they are late |
| Retries go through all preferred mirrors first | 2.3% failed beside a healthy shield | One standby, then the shield |
| Joining a handshake costs a token | Concurrent lookups emptied the bucket on silent mirrors, and failed | It is free |
| The breaker paces every retry, and a node's backoff doubles | The extension took over 8 s to return to the only honest of two mirrors | A lookup that has asked every node follows only their backoffs, which grow by 100 ms per failure |
| Later rounds follow the measured response time | One slow sample put them 2 s apart, and a lookup failed near capacity | At most 1 s |

The tables under "Results" predate the last two rows.

## What misses

- **Attempts in an overload,** 4.0 at twice the capacity, and up to 0.3 at the origin. In the simulator, most extra attempts belong to a client's first refused lookups, before its breaker is open, and the origin's come from
  clients that saw only closed connections, which look like a blocked network. That was not traced on real sockets. Longer backoffs made lookups fail near capacity. Not tried: marking retries, so that a mirror refuses them first.
- **At 8 times the capacity** the simulated goodput is 0.66. The simulated node has release 0.6.0's admission, which admits few handshakes; real mirrors reached 0.91.
- **Half of the fleet lost:** a p99 of 1,434 ms in that run, and 3,162 in the worst 10 s, against 1,800 for release 0.6.0 without shields. The cause is not established: with that fleet and rate the simulator gives 1,250 ms, also for the policy of that run.
  No lookup of the tail had a failed attempt. Rounds that were 2 s apart, fixed afterwards, are a candidate.
- **Worse than release 0.6.0 without shields.** With one region busy, 0.12% of the lookups fail instead of none. With every second mirror lost at peak, the Java client's p99 is about 3,500 ms instead of 2,234,
  with 1.2% at the origin instead of 4.2%. Far above capacity it starts 1.3 connections per lookup instead of under 1, most of them to silent hosts. After "busy" it asks the origin after 7 s instead of 2.2.

[client-failover.md](client-failover.md) continues from these misses, and has the five tests that this change had loosened.

## Further rules of the policy, at `7a349fac`

The first three delays follow the measured response times, here 30 ms. A round starts early if its attempts have failed, and late if one has just connected. A client that knows no region races all of them, and keeps the first that connects.

A shield that was only quicker does not become the first choice. After two needless failovers within 16 lookups, the first part asks only the nearest shield, and a late mirror gets a second chance.

A mirror reports its queue time in each answer. From `loaded_queue_millis`, the client sends no hedges or probes. From eight times that, its next lookups go to another mirror, and its rounds are narrow and slow.

Three refusals open the **circuit breaker**, and answers close it. While it is open, the client retries once per round, and prefers its newest lookup. A refused failover starts a backoff, which grows from 1 s to 8 s, and from 4 s after "busy".
Silence outweighs earlier refusals: after two silent attempts, a lookup's rounds are wide again.
A client that has twice been told "busy" asks the origin, and scans, only after `overload_millis` without an answer. Lying mirrors look the same, so the scan then starts slowly and speeds up.
The exception is a lookup that every mirror and shield has refused: it asks the origin at once, and repeats each node after that node's own backoff.

### Browsers and slow links

A browser sees no handshakes, and completes the download of a cancelled attempt. So from its fourth pending attempt, it first sends a **preflight**, `GET /v1/root`, and starts no more downloads while two are pending.
Other clients cancel all downloads but one when three are late. Mirrors that stall can cause either for at most a third of the time.

One pass over 1,400 silent mirrors takes under 45 s (simulated). A browser's socket pool allows 96 silent mirrors per 135 s, so there it takes 34 to 55 minutes of searching.
An expired root is an ordinary rejection, because many mirrors may be lying together. So in an origin outage of over 5 minutes, lookups scan until they fail, and slowly after the first pass.

### Time searches and probes

A **time search** sends its requests on the lookup's connections, and to the region's shield if the lookup needs a handshake anyway. If an answer waits and those nodes refuse or are late, it asks 4 operators in all and one signer, and then every shield and origin node. time.md says what follows.

**Probes** are small verified queries after a lookup. They never raise the floor, and an idle client sends nothing. They look for a volunteer in the home region, for a nearer region while the round trip is above
`nearby_millis`, for a newer root while the mirror's is old, and in a browser for a standby.

### Directory

After a lookup, a client reads the origin nodes and its own region from the signed directory every 6 hours, and the next 128 entries of the whole directory every 12 hours.
It asks the node that has just answered, at most once a minute. A new client first waits a random part of each interval.
A configured address that the directory no longer lists is kept as `delisted`. After a key recovery, the configured addresses are `online` again,
all others become `delisted` mirrors, and both refreshes are due: the stolen key may have signed those entries.

### Repeated requests

These go to the same node, without a penalty:

| Outcome | Then |
|---|---|
| 409 to a request without `root` | The request is repeated with `root`. It has one from the start if the floor came from another node less than 10 s ago |
| `unknown_epoch`, or a 409 whose root has a newer epoch | The trust chain is fetched |
| `rollback` at or above the `min_version` sent | A concurrent lookup has overtaken the answer; see below |

The TypeScript client does not send an expired floor as `min_version`.

### Overtaken answers

A client runs at most 32 searches at a time. Further lookups wait in arrival order, before their timers start.
A search that a node has refused as busy or behind stops counting, unless it awaits a connected node. At most 32 retries await one node.

A lookup that is slower than concurrent ones, of any tab or process with the same state, finds its answer below the floor and asks again.

| Overtaken answer | Then |
|---|---|
| The first of a search | The request is repeated |
| The second | The search also retains the lock that every acceptance needs, until it ends or for 1 s. Its hedges continue |
| Each later one | The same, for 5 s |
| The fourth from one node | That attempt fails as a timeout |

While the lock is retained, every other lookup with that state waits, and a deliberately slow mirror can cause that.
Java uses `FILE.lock`. TypeScript uses `FILE.acceptance.lock`, or a Web Lock with IndexedDB. The extension's worker is its store's only client, and needs neither.
