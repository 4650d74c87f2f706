# One health table per client

## The problem

A browser's p99 was 609 ms against a roofline of 120: 4.8% of the lookups need a handshake and one more hop. An overload sent most lookups to the origin.
The policy had 51 parameters, kept most health per search, and a second scheduler delayed its timers. [docs/client.md](../docs/client.md#selection) describes what replaced it.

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
