# Admission control

## Problem

An overloaded node must keep syncing and signing, one flooding client must not starve the others, and
capacity must not go unused when all load comes from a few addresses (a proxy, a carrier's NAT, a load
test). A client has other mirrors, so a quick refusal is better for it than a queue.

## Options

- **A rate limit per address.** Not built: any fixed rate is either too low for a NAT or too high for a
  40 Mbit/s mirror.
- **Weighted fair queueing.** Not built: it is exact, but it needs queues, and a lookup's cost is unknown
  until it is answered.
- **One load level, with a threshold per class and client.** Chosen. The level rises while demand exceeds
  capacity and settles at the threshold of whoever is being shed, so the capacity stays in use. Below
  level 0.1 the decision is a few additions.

## What failed

The figures are from `AdmissionControllerTest`: the real controller on a simulated clock, a 40 Mbit/s
uplink, 300 ordinary clients with 134 lookups/s of 10 KB in total, and one flooding client.

The first rule demoted a client that had over 75% of the node's demand in one class, to a threshold 0.1
below that of lookups. It passed the plain flood in every class, and failed two other floods:

| Flood | Ordinary lookups served, first rule | Final rule |
|---|---|---|
| Split over sync (300/s) and forwarded (3,000/s) | 0.4% | over 99.9% |
| 50 requests/s for 1 MB responses | 67 to 79% | over 99% |

- Split over two classes, the flood was below 75% in each, and both outrank lookups. The share is now
  cumulative over a class and all higher ones. It is deliberately not the client's total: a mirror and
  browsers behind one address must not lose sync because of the browsers.
- One 1 MB response raises the level by 0.2, past the 0.1 margin, so everyone was shed after each one.
  The demoted threshold is now 0.35 below that of lookups. On a slower uplink the same response is a
  longer backlog, and this protection is weaker.
- Demand first included shed requests. A client could then have lowered the share of its sync traffic by
  adding lookups that were shed anyway. Only served bytes count now.

With the final rule, admitted traffic is within 2% of the cap for 1, 4 and 500 addresses at tenfold overload.

## Held resources

Connections, requests in progress and body memory use the dynamic threshold of shared-buffer switches: a
client may hold up to four times what is free. A cancelled request keeps its permit until its handler ends
or the request timeout passes; otherwise opening and resetting HTTP/2 streams would start unlimited work.

## Shedding requests was not enough

Two fleet runs showed that the cost of overload is in connections. With saturated uplinks, shed clients
reconnected so often that mirrors sent 48 Mbit/s against a cap of 40. With saturated processors (seven
JVMs on two cores), almost nothing was shed and goodput fell to 0.07% of the offered load.

Handshakes now get 5% of a saturated uplink; in the simulation, 5,000 connection attempts a second stay within
2% of the cap. For CPU, the reproduction was four freshly started mirrors on one core of a busy machine, with
TLS, no origin to fall back on, and 2,500 lookups/s from `finchpost load read`. One 25 s run each, so only
large differences mean anything:

| Change, cumulative | Successful lookups/s |
|---|---|
| Original: overload measured as time spent on requests in one loop iteration | 36 |
| Measure timer lateness instead, and limit new connections | 138 |
| Close client connections late in a very long iteration | 153 (it closed only a few here) |
| Listen backlog of 128 instead of 4,096 | 249 |
| Refuse connections before registering them with a loop: no gain, removed | 230 |
| Backlog row with `-XX:TieredStopAtLevel=1` | 807 |

- The original detector ignored handshakes, tasks and time without a processor, and one short iteration reset it.
- The wrong guess was that stale requests on established connections used the time. `ss` showed 12 established
  connections and 1,252 in the backlog: the loop only accepted and refused clients that had already timed out.
- A new JVM on a saturated core gives about half of its time to the optimizing compiler. That is why the last row
  is so much better, and why densely packed test mirrors should use that option.

What remains: at 400 lookups/s the same set-up served 162/s, so goodput no longer falls as load rises. But most
lookups still fail by timeout, not by a quick refusal.

## An overloaded origin

Every mirror is silent, and three origin nodes have 1 Mbit/s each for 150 lookups/s
([failover.md](failover.md#every-mirror-gone)). One run each on a busy machine; outcomes are those of the last 25 s.
Every run signed 1.0 versions/s and acknowledged every edit.

| Change | Origin attempts, whole run | Served | `Retry-After` | No response | Failures with `Retry-After` |
|---|---|---|---|---|---|
| None | 22,393 | 845 | 4,268 | 16,228 | 21% |
| Clients back off after any failure, and keep a busy node's connection | 7,122 | 879 | 2,637 | 3,036 | 46% |
| Also: a connected client tries another node only every 10 s | 5,834 | 833 | 2,481 | 1,894 | 57% |
| Also: handshakes get 25% of the uplink, not 5% | 5,741 | 772 | 3,172 | 1,190 | 73% |
| **Handshakes get 50%** | 6,061 | 684 | 4,581 | 317 | 94% |

A `Retry-After` needs a handshake, so it competes with answers: the last row serves 18% fewer lookups than the third.
Origin nodes use it because the design asks for an explicit refusal.
Mirrors keep 5%, since their clients have other mirrors. No share can answer an unlimited rate of connections.

The client had also closed a connection first if its last response was a 503, and kept those of silent mirrors.

## Shedding that sustained an overload

On one-core machines, a fleet of young JVMs stayed for 5 s at 2.2 attempts and 0.75 handshakes per lookup, against
the usual 1.2 and 0.25. Each shed lookup, closed connection and hedge sent a client to a new handshake.

`scripts/simulate-selection cpu` reproduced this with real clients, then with 10 mirrors per region and the first 12 s. The mirror is a model: a FIFO queue in which a
handshake costs 4 requests and a refusal 0.5; both ratios are assumptions. At 4 ms per request, the present
client's traffic needs about 84% of the processors before any hedge, and at 5 ms about 105%. Origin nodes are unlimited,
so their share is what the mirrors failed to serve. One run each:

| Change, cumulative | 4 ms: p99; origin share | 5 ms: origin share |
|---|---|---|
| Release 0.1.0 | 3,613 ms; 90% | |
| The fifth schedule, and a cold client asks 1 mirror | 3,624 ms; 87% | 96% |
| Mirrors shed after 200 ms of queueing, not 50 | 5,215 ms; 36% | 90% |
| The first hedge is 1 mirror, not 2 | 2,065 ms; 3.4% | 86% |
| A loser's wait raises `latency` | 902 ms; 0.04% | 86% |
| Only the permit's holder sends blackout hedges; only rejected answers are replaced without budget | 904 ms; 0.1% | 84% |
| A connection closed before TLS counts as busy | 347 ms; 0.01% | 10% |

With all the client's changes, shedding after 50 ms gives a p99 of 786 ms instead of 342. The average of the winners
had hidden the overload from the client: a hedge that won on a new connection counted for a third of its time,
and so kept the hedge delay short.

## Congestion collapse on one-core hosts

Release 0.2.0 answered fewer lookups at three times a fleet's share than at twice. **We had blamed TLS handshakes and
forwarding retries.** With 12 mirrors at 3x, handshake cryptography was only 17% of a mirror's samples, compilers excluded,
and there were about 1.1 requests per forwarded section at every load. The larger causes were these:

1. **The listener accepted one connection per loop iteration.** Netty compares each accepted descriptor with the size of a read,
   and stops. Four mirrors on one core refused nothing while their accept queues stayed full: 128 connections at 60 a second.
   Each handshake thus served a client that had left, and the short iterations hid the overload from the timer.
2. **Refused connections cost packets.** With 12 mirrors at 3x, the process had 37% of a host that was 99% busy. Most of the rest
   carried packets, among them those of 300 refused connections a second.
3. **A lookup that the origin answered still searched the mirrors first,** with four or five connection attempts.

Four mirrors on one core of a busy machine, offered 1,800 lookups/s; one 20 s run each:

| Change, cumulative | Answered by mirrors, per s | Connects per lookup | p50, ms |
|---|---|---|---|
| Release 0.2.0 | 662 | 1.61 | 381 |
| Drain the accept queue; lookups go straight to the origin while probes look for a mirror | **431** | | 169 |
| The connection backoff | 811 | 0.44 | 65 |

The second row is worse: the kernel had dropped the excess for free, and now the loop refused it. That row was an accident.
The delay emulator reported a shed connection as a TLS error, so the backoff never started.

24 mirrors on one-core hosts, both builds on the same hosts, one 30 s window each. The new build also has that day's other changes.

| Share of peak | Answered by mirrors, per s: 0.2.0 | New | p99, ms: 0.2.0 | New | Connects per lookup: 0.2.0 | New |
|---|---|---|---|---|---|---|
| 1x | 3,211 | 3,222 | 142 | 138 | 0.16 | 0.16 |
| 2x | 5,934 | 6,365 | 2,726 | 226 | 1.14 | 0.21 |
| 3x | 4,132 | 7,170 | 3,840 | 3,110 | 2.07 | 0.49 |

At 3x, a mirror of 0.2.0 sent 21 Mbit/s of response bodies here, so the 4 Mbit/s of the earlier run did not recur.
With 0.2.0, the busiest load host was saturated from 2x on. A fleet of 12 collapsed less: 3,458 answers a second at 3x, and 3,827 with the changes.

A fault in our script killed five of those 12 mirrors in a run whose origin had no uplink to spare for clients. The seven that
remained answered 2,650 lookups/s at 3.4 times their share, and 2,600 at 5.2 times. The other lookups failed.

### Eight overloaded regions

Those fleets had one region. In `scripts/simulate-selection cpu`, new clients carried the overload to all eight, because a race continued after
a nearby mirror had shed its connection. That now ends the race. The origin's share of 30 s, from 12 s after a step; two honest mirrors per region:

| Cost of a request; load without retries | Release 0.2.0 | With the backoff | A shed connection ends the race |
|---|---|---|---|
| 4 ms; 0.85 of the capacity | 0.03% | 5.8% | 0.6% |
| 5 ms; 1.05 | 23% | 29% | 18% |
| 8 ms; 1.7 | 100% | 66% | 59% |
| 15 ms; 3.2 | 100% | 97% | **96%** |

**The last row is still a collapse.** One connection attempt per lookup remains, and the model charges half a request for a refusal. Real
mirrors did not collapse at 0.5 attempts per lookup and 5.2 times their share, so we think that the model overstates this cost. We did not
overload several real regions at once.

In the last row the mirrors have time for 32,000 requests in 30 s. They spend 15,800 on refused connections, 8,600 on handshakes and 2,600 on answers.
New clients, 2% of the lookups, cause half of the total. We tried more policies (`git apply experiments/regional-overload/policy-switches.patch`; the switches are
system properties). One run each; repeated runs differ by about 1 point:

| Change, by itself | 5 ms | 8 ms | 15 ms |
|---|---|---|---|
| None | 19% | 59% | 96% |
| A race that a shed connection ends keeps its other attempts | 18% | | 97% |
| In the backoff, a connected mirror that loses is not penalised | 17% | | 96% |
| The backoff grows to 16 s, not 4 | 20% | | 95% |
| A race has no second hedge | 18% | | 96% |
| A race asks one mirror per region, not two | 17% | 58% | 95% |
| For comparison: every client has a configured region | 8% | 44% | 89% |
| For comparison: the model charges 0.1 requests for a refusal, not 0.5 | 13% | 45% | 72% |

**We guessed that a narrower race would help. No policy did, so none was adopted.** Even without any race the model collapses, and its result depends mostly on the cost of
a refusal, which we have not measured. The rows are multiples of capacity, not of the peak: real mirrors are full at 2.2 times
their share, so three times the peak lies between the 5 and 8 ms rows, and the 15 ms row is about seven times the peak.

The backoff has a price just below capacity: a cold client that meets two full mirrors waits. With 7 honest mirrors per region at 4 ms, the
simulated cold p99 rose from 1.4 to 2.8 s, before the last change.

Not solved: a search that lasts 10 s starts its sweep, which ignores the backoff. The generator cancels lookups at that time, so no run
shows what callers without a timeout do to a network whose origin is overloaded too.

## A `Retry-After` for every client of the origin

The 6% of failures without a response were connections closed before TLS. Two changes went in together. A handshake is charged
its certificate chain plus 1,900 bytes instead of 4 KiB, and one that exceeds the share waits for up to 4 s, unread, instead of being closed.
The same benchmark then had 751 lookups served, 6,516 attempts shed with `Retry-After` and no other failure. Three later runs had 2 other failures among 19,855.

Admitting every handshake at once was rejected without building it: the backlog would pass the levels of time proofs and sync.
A connection rate that stays above half of the uplink still fills the queue.

## Charging bytes to the client

Release 0.4.0 counted connections, requests and sections, and bounded only bodies of over 32 KiB, at 64 MiB for each of
seven classes in a heap of 256 MiB. One anonymous client could end a node, or take its uplink. `ClientFloodTest` floods
node processes from one address, and then makes lookups from others:

| Flood | Release 0.4.0 | With the budget |
|---|---|---|
| 1,200 incomplete heads, or trailers, of 5,000 fields | The node stops answering | Served |
| 1,200 connections with 1,000 unread 404 responses each | The node stops answering | Served |
| 100 different queries for 60 values of 128 KiB | The mirror stops answering | Served |
| Ten bursts of 1,000 pages of 127 reviews, at 40 Mbit/s | 0 of 100 lookups served | At least 90, the test's limit |
| Pipelined requests; expanding HPACK fields; unread pages | Served, at the test's sizes | Served |

Beside a repeated `h2load -c1 -m1000 -n1000` of 78 KB pages over TLS, another address got 30 of 100 such pages from release
0.4.0, and 100 with the budget (40 Mbit/s, one run each). 12,000 connections with an incomplete ClientHello of 16 KB raised a
mirror's resident memory from 203 to 366 MiB, and ten other addresses were all served.

### Memory

- **A limit per case,** such as 100 header fields. Not built: the product of the limits is what matters, and 16,384
  connections of 16 KiB are already the whole heap.
- **Reserving each query's worst case.** Not built: that is 136 KiB per range, so 8.5 MiB for a batch whose answer has
  70 KB. The trie has each value's length, so the exact size is known before a value is read.
- **One budget, with an account per connection, request and load.** Chosen. Handlers charge before they allocate. Netty's
  decoders cannot, so a connection measures what they retain after each read, and closes if that is refused.

An idle connection with TLS, HTTP/2 and a browser's headers took 8.8 KB of heap, 1 KB of it the collector's filler, and
17 KB of resident memory (3,000 connections, one run). It is charged 8 KiB. An HPACK table of the default 4 KiB can take 15 KB
of heap, so the server announces 1 KiB. A class cannot simply get a lower ceiling than sync: one client on a sync route
would then hold the total above that ceiling, and shut out all lookups.

### Uplink

Bytes reached the meter only when TLS wrote them, after all 1,000 streams of one read had been admitted at level 0.

- **Adding unsent bytes to the level.** Not built: a client that does not read would hold the level up for free.
- **Charging a response when it is known,** and checking its request again then. Chosen.
- One response of 8 MB is still 1.6 s of backlog. A second leaky bucket leaves such responses out and drains at half of
  the rate. In the simulation, ordinary clients then keep over 99% of their lookups beside 50 such requests a second.
- Refusals, handshakes and PING replies cannot be shed. They are counted per client, and close its connections.

### Shared addresses

100 clients behind one address and 400 others offer 1.5 times the uplink. In a second simulation, 8 addresses with 1,000
connections each flood a mirror at its normal load. Both are in `AdmissionControllerTest`; shares of lookups served:

| Rank of a request | Behind the address | Others | Ordinary clients beside the flood |
|---|---|---|---|
| **Mean of the address's and the connection's** | 34% | 76% | 97% |
| The same, with an address's demand divided by its connections, up to 4 | 39% | 74% | 83% |
| Up to 16 | 48% | 72% | 75% |
| Up to 64 | 64% | 68% | 68% |

We expected to need the divisor, but a flood gains more from it than a carrier's users do. The connection's own rank
also keeps over 99% of the lookups of clients that share their address with a flooding one.

## Fair queueing

Everything above describes release 0.6.0: one load level, with 34 constants that were defined relative to each other. It had five known failures. A flood from
hundreds of addresses was not contained, nor were refusals to tens. A flood of a high class displaced repair, refresh and large pages. Handshakes of writers, scrapers and
audits were shed like a browser's. And a saturated processor caused timeouts.

**We had rejected fair queueing because a lookup's cost is unknown beforehand. That was wrong:** the cost can be charged afterwards, as a deficit.

### Options

- **Deficit round robin with a list, as in `fq_codel`.** Not built. With 1,000 addresses and 500 pages a second, a round takes 2 s, and a request may wait 0.5 s. A client is then served
  in time only while it counts as a new flow, which it is not for 2 s after each page. The row "no credit" below approximates this.
- **Queue the responses, whose sizes are known.** Not built: a refused lookup would already have cost its disk read or its forwarded section.
- **Start-time fair queueing.** Chosen. It is the same scheme with an infinitely small quantum, and a client below its share can save up a burst. It costs a tree
  operation per level, but only while a resource is full. One `FairQueue` serves the uplink in bytes and each event loop in nanoseconds.

### Each part's own gain

Simulated: the real `UplinkScheduler` on the virtual clock of `UplinkSchedulerTest`, 40 Mbit/s, pages of 10 KB, 60 s. Each row removes one part, and changed no other row's ratio by
more than 0.01. The roofline of the stampede is 0.84: handshakes then took a thirteenth of the uplink, and 3,600 response heads and refusals a second take 8.6%.

| Part | Traffic; figure | With it | Without it |
|---|---|---|---|
| A credit of 100 ms of the uplink | 1,000 addresses send tenfold; lookups within 1 s of clients at half of their share | 0.973 | 0.727 |
| A subqueue for large responses | One address asks for 8 MB responses; other lookups served | 1.000 | 0.049 |
| A subqueue for shared addresses | 100 clients behind one address, 400 others, 1.5 times the capacity; served of each group | 0.68; 0.67 | 0.02; 0.83 |
| Known addresses | Eightfold stampede of distinct clients; audits on new connections within 1 s | 1.000 | 0.000 |
| CoDel | The same; time until a refusal | 104 ms | 503 ms |
| The newest of equal clients first | The same; wait of an answered lookup | 0 ms | 106 ms |
| Closing connections for excess overhead | Three addresses cause 18,000 refusals of 350 bytes a second; other lookups served | 1.000 | 0.009 |

The stampede's timely goodput is 0.835 of the capacity. The subqueue for shared addresses has a price: flooding addresses with several connections each can take it,
and leave every address four fifths of its max-min share. Nothing tells a carrier's NAT from such an address.

### A real flood

`bench flood --duration 45`: one mirror of 40 Mbit/s with TLS, 1,000 addresses that send 5,670 lookups/s against a capacity of 565, and 100 clients at half of their
fair share, which connect during the flood. The mirror and the generator shared four cores of a busy machine; one run each.

| Admission | Clients' lookups within 1 s | Answers' share of the uplink | A flooder's bytes against the mean, p1 to p99 | Peak resident memory |
|---|---|---|---|---|
| Release 0.6.0 | 0.408 | 0.88 | 0.39 to 1.84 | 340 MiB |
| Fair queueing | 0.946 | 0.92 | 0.95 to 1.10 | 342 MiB |

That is just below the target of 0.95. In an earlier run's log, most failures came in the first seconds, and the later ones hit clients whose random arrivals had put them above
the flooders' bytes so far. A longer flood should therefore do better, which we have not measured.

### The processor

A loop's queue is invisible, because it is in the sockets. So once its timer is late, the loop only reads, and serves the queue in one slice per cycle. A slice of fixed length
cannot work, because most of a forwarded or encrypted answer's cost comes after its handler returns. The slice therefore adapts until a cycle takes 100 ms. In `ProcessorSchedulerTest`,
where a refusal costs 2% of an answer, over 80% of the capacity is answered within 1 s at 2, 4 and 8 times the capacity, also with 90% of the cost deferred. That ratio is
an assumption. For a cached page it is near one half, and then only clients that send less can preserve the goodput.

### What failed

- **Charging a refused request's cost against the client's credit,** to tell flooders from others before anyone is served. It raised the clients' timely share only from 0.894 to 0.901, and
  spread the flooders' shares from 0.92–1.17 of the mean to 0.44–4.2 (`bench flood`, 30 s, a shared machine, one run each). A log of each failure then showed the
  real cause: waiting requests held all 2,048 permits of `max_concurrent_requests` while the JVM was still compiling. Lookups now take their permit when they start.
- **Correcting an estimate in the request's own subqueue, up to 50 ms of the uplink.** Slow handlers of 150 KB pages kept that deficit full, and others got 69% of their lookups.
  The limit is now 10 ms, and a client's requests wait behind its large response.
- **Calling a queue standing when it has not been empty for 500 ms.** A class at 90% of its share is rarely empty, and lost 3 to 5% of its requests. CoDel's own criterion, the
  wait, and a weight of 5 instead of 3 for forwarded lookups together left no loss.
- **An overhead limit of 8 KiB on slow links** closed the connection of an honest client with 80 concurrent requests.
- **Clearing a client's overhead whenever it is served.** Behind a proxy, one client was served as a shared address and so never reached the limit: 4.6 s of backlog instead of under 1.
- **Charging every response head to the regular subqueue.** Responses of 5 bytes were nearly free in the other subqueues, and their heads raised the backlog to 1.8 s.

### Clients of 0.6.0

`bench overload --limits uplinks` with the client policy of 0.6.0: 3 mirrors of 1.5 Mbit/s, twice their capacity for 15 s, on four cores of a busy machine, one run each.
The generator fell up to 1.4 s behind in the last row, and 9 s at eight times the capacity, so the timely goodput was not measured reliably.

| Admission | `success_ratio` | `timely_goodput_ratio` | Attempts per lookup |
|---|---|---|---|
| Release 0.6.0 | 0.89 | 0.77 | 9.3 |
| Fair queueing | 0.77 | 0.64 | 10.5 |
| Also: only a connection's first refusal has a text, and handshakes get 4% instead of 8% | 0.86 | (0.55) | 8.0 |

We had underrated refusals: at ten attempts per lookup there are twenty per answer, and a connection that 0.6.0 closed before TLS had cost nothing. The first two runs also had a stage of
eight times the capacity. Over both stages, 0.6.0 failed 7 audits, 18 operator requests and 1 write, and marked a mirror offline. Fair queueing had none of these.

### Audits

Not counting "busy" as a failure would keep a mirror online that never answers, and a grace period would only bound that gain. An audit instead repeats its lookup within its usual 5 s,
and only a verified answer passes. A current mirror also serves the origin's address from the share of known addresses.

## First handshakes

Up to 11 of 112 operator requests failed in an overload, all of them scrapes. An address became known by its first request, so we concluded that a scraper which first connected during the overload
competed with the browsers, lost, and stayed unknown. A restarted node has the same problem with every writer.

| Option | Why, or why not |
|---|---|
| A second port, or a list of addresses | Not built: the default would stay wrong |
| A marker in ALPN | Not built: Prometheus cannot send it, and it may be in the ClientHello's second packet |
| Recognising browsers by their extensions | Not built: it breaks with their releases |
| Dividing handshakes equally among TLS fingerprints | Not built: one address could invent any number of them |
| **A small budget per fingerprint, spent in the share of known addresses** | Chosen. A stampede empties only its own budgets, and invented fingerprints gain one address's share |

The fingerprint is the list of cipher suites. Our own three kinds of client order theirs differently; the benchmark's scraper is one of them, and `ConnectionAdmissionTest` also uses the JDK's TLS.
With this and the longer backlog below, 0 of 112 requests failed (the small form with two shields, one run, busy machine). A browser whose list is rare gains a few handshakes.

**The listen backlog of 128 was wrong once refusals had become cheap.** Of 200 clients of a slow loop, 192 timed out after 1 s, because the kernel had dropped SYNs or the refusals came late; with 1,024, three did.
It also [idled a shield's cores](shield-capacity.md#eight-cores).

## A flood's first seconds

At a flood's start nobody has been served, so everybody is equal. Charging refusals had failed above because the charge could reach 50 pages and never expired. Now a client's last four requests count as service,
and decay in 2 s. The bound keeps the long-term shares, and the decay keeps an unlucky browser from falling behind for good. Clients' lookups within 1 s:

| Requests counted | Simulated, first 5 s | Simulated, 60 s | `bench flood --duration 45` |
|---|---|---|---|
| 0 | 0.680 | 0.973 | 0.946 (one run, busy machine) |
| **4** | 0.928 | 0.987 | 0.982 to 0.984 (six runs, beside two other benchmarks) |
| 8 | 0.932 | 0.991 | |

The flooders' shares stayed at 0.95 to 1.10 of the mean.

## Refusing at accept

The first runs of `bench overload --limits processors` collapsed. Browsers opened four or five connections per lookup, nearly all were refused, and the refusals took about 28% of the mirrors' time: each was registered with
a loop, read, queued, expired and closed. `HandshakeLimit` now finds the rate of handshakes that the processor serves, and the listening socket closes the rest after one short read for the fingerprint.

Four mirrors with a share of one processor, which serves 300 to 400 lookups/s; stages of 12 s; three alternating runs of `ca5af056` and `6987ae5d`, beside two other benchmarks on 32 cores:

| | Timely goodput at 2x | At 8x | Success within 10 s at 2x | At 8x | Failed operator requests | Failed audits |
|---|---|---|---|---|---|---|
| Before | 0.20, 0.41, 0.10 | 0.12, 0.65, 0.21 | 0.19, 0.63, 0.14 | 0.08, 0.22, 0.07 | 2, 0, 3 | 1, 1, 0 |
| At accept | 0.27, 0.91, 0.14 | 1.00, 0.19, 0.54 | 0.57, 0.86, 0.31 | 0.35, 0.12, 0.21 | 0, 2, 1 | 0, 0, 0 |

The mean goodput rose from 0.28 to 0.51, against a higher capacity, but the runs overlap and **the target of 0.7 is missed.** Where the mirrors' time went at 8x (one profile each, busy machine):

| | Before | At accept |
|---|---|---|
| Event loops | 48% | 45% |
| ... accepting and refusing at the listening socket | | 21%, of which 15% are `accept`, `read` and `close` |
| The optimising compiler | 20% | 26% |
| Sync, applying edits and collections | 22% | 13% |
| Store reads for lookups | 3% | 9% |

What stands in the way is the kernel's cost of a refused connection, times the clients' connection attempts. The compiler is the likely cause of the spread: an overload runs new code paths, and on a thirteenth of a
processor their compilation outlasts a stage. Not accepting at all would be free, but it also locks out operators, and clients take silence for a failure and ask the origin. It was not built.

## The queues, memory charges and timeouts, at `7a349fac`

| Class | Requests | Longest wait; in a standing queue |
|---|---|---|
| `client`, `time` | Lookups; time proofs | 500; 100 ms |
| `forwarded`, `refresh` | Bucket proofs for other mirrors' lookups; their refresh batches | 500; 100 ms |
| `operations`, `write` | Health, metrics, status, administration; transactions | 10; 2 s |
| `sync`, `repair` | What keeps mirrors fresh; bulk catch-up | 10; 2 s |
| Handshakes | On a mirror | 500; 100 ms |
| | From a known address, or on an origin node | 4; 0.8 s |

- A **client** is an IPv4 address or an IPv6 /64, of which the node keeps only a keyed hash. A queue tracks at most 16,384 clients and connections, and forgets them
  when the overload ends.
- An address is **known** once the node has connected to it, or it has sent a request of a class other than `client` and `time` since the node's start. That covers
  peers, writers, scrapers and the origin's audits, which therefore compete with no browser, also before TLS.
- A **first handshake** counts as known if its list of cipher suites is rare: each list gets 8 such handshakes, and then one per 2 s. A browser's list is common, but that of
  Prometheus or `curl` is not. Lookup clients, nodes and operators' commands each offer their own.
- A **shared address** has requests waiting on several connections, as behind a carrier's NAT. Such addresses together get a fifth of the class in addition.
- A **large response** exceeds its estimate by more than 32 KiB or 10 ms of the uplink. It is sent at once when its turn comes, and delays only other large responses.
  `HEAD` costs as much as `GET`. A response is never refused after its request may have had an effect.
- Refusals cost resources too, so only a connection's first refused lookup has a text. A client that causes 64 KiB of refusals and protocol replies, or 1,024 refusals on a full loop, without being served in between loses its
  connections, or behind a reverse proxy its responses. If reading and refusing alone take a loop over 500 ms per cycle, it closes the connections of unknown addresses.
- Held resources are not queued. One client holds at most 80% of the connections, of a class's concurrent requests and of the memory budget, and
  several such clients get equal parts. The last 5% of the connections are for known addresses.

Clients share one budget: half of the heap that the lookup cache leaves, which is 110 MiB on a default mirror. Each byte is
charged to the client that causes it, and one class leaves at least 6% of the budget to the others.

| Charged | When | If the client's share does not cover it |
|---|---|---|
| A connection: 8 KiB | On accepting it | Connection closed |
| Incomplete heads, trailers and frames; pipelined requests; unsent frames and refusals | After each read of at most 64 KiB | Connection closed |
| A request: 3 KiB, and its decoded header fields | Before its handler runs | 429 |
| A request body | Before its buffer grows. From two thirds of the budget on, new bodies of over 32 KiB are refused | 429 |
| Values from the store, five times; a forwarded section, as it arrives and again to verify it; repair's working memory | Before each allocation | 429 |
| A response | From the handler's end until the socket has accepted it | 429, unless the request may have had an effect |

A charge lasts until the memory is unreachable: a closed connection's until its decoder is removed, and a cancelled request's until its
handler ends. While a closed connection keeps a client above its share, the client's other connections close when they next send.

A default mirror therefore refuses a query for over 17 MiB of values from one bucket; a page has at most 1.3 MiB.
Writes have a budget of their own, 1/32 of the heap from 72 to 256 MiB, and need a valid token before their body is read.
Outside the heap, a connection holds its TLS state, and the kernel at most 32 KiB that it has not sent yet.

| Input | Limit | Result |
|---|---|---|
| HTTP/1.1 request line; headers | 16 KiB each | 414; 431 |
| HTTP/2 header list; streams per connection | 32 KiB; 1,024 | Refused |
| Request body | Per route | 413, before the body is read if its length is declared |
| Handshake and first bytes; an HTTP/1.1 request head | The request timeout | Connection closed |
| Sending a body | The request timeout, plus 1 s per 8 KiB received | 408 |
| Reading a response | The request timeout, plus 1 s per 8 KiB of it | Connection closed |
| Idle connection | 10 min; the request timeout above 90% of `max_connections` or 65% of the memory budget | Connection closed |
| A connection that has carried no lookup, and no request of a node or operator | Above the same thresholds, until a new connection arrives, and at least 1 s | Connection closed, oldest first |
| Such a connection, whose request's query ends with `close=1` | That request | Connection closed |

Timeouts are checked at intervals of half the request timeout. From Linux 6.15 on, all HTTP sockets lower TCP's minimum
retransmission timeout from 200 to 50 ms. See also the kernel settings.

## The first overload

**The calibration measured latency, not capacity.** Beside the busy loops a lookup takes about 0.5 s, so 96 closed loops gave 134 lookups/s, where an overload served 318. The stage "2x" was therefore no overload. The calibration now uses up to 384 loops.
One run each, with 8 mirrors, on a busy machine; goodput is against the best stage:

| Run | Calibrated; best stage | Order of stages | Timely goodput | Recovery, s | Failed operator requests |
|---|---|---|---|---|---|
| Old calibration | 134; 318 | 2, 4, 8 | 0.69, 0.84, 1.00 | 0, 2, 5 | 0 of 278 |
| **New calibration** | 280; 458 | 2, 4, 8 | 0.36, 0.64, 1.00 | 5, 10, 10 | 1 of 278 |
| First-tier compiler only; the generator fell 0.8 s behind at 8x | 246; 311 | 8, 2 | 0.57, 1.00 | Over 15, 2 | 2 of 157 |
| Clients of `11def7d1`; invalid, the generator fell 9 s behind at 8x | 254; 565 | 2, 4, 8 | 0.45, 1.00, 0.05 | 0, 3, 14 | 3 of 230 |
| The same, at a load average of 380; 3 s behind at 4x and 9 s at 8x | 98; 171 | 2, 4, 8 | 1.00, 0.12, 0.17 | 0, 4, 11 | 0 of 230 |

In the first four runs, leaving out the stage that the generator lost, the first stage is the worst, whatever its multiple. In the second run's first stage, about 330 lookups a second succeeded, which is above the calibration, but only 163 within 1 s.
**So the mirrors did their work, and half of it went to lookups that were already late.** Attempts peaked at 3,300 a second, with 2,300 new connections, and fell to 1,100 within 25 s.
The mirrors' time was 41% event loops, 21% the optimising compiler, which never caught up, 13% store reads, and 12% sync and edits. The compiler raises the later stages' capacity, but the dip also occurs without it.

We tried to prevent deoptimisation with `-XX:PerMethodTrapLimit=0 -XX:PerBytecodeTrapLimit=0`. The options reached the generator too, which stalled, so there is no result.
**What stands in the way** is that a mirror cannot tell a retry from a first attempt. A lookup's age in its request would let the queue serve young lookups first. That changes the protocol and both clients, and was not built.
