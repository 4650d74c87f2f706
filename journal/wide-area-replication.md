# Replication on lossy wide-area links

## Problem

No benchmark had delayed Raft and lost its packets. With five nodes 150 ms apart and 1% loss, release 0.6.0 acknowledged 6% of 300 edits/s, and copied a
checkpoint at 0.6 Mbit/s. It sent one batch at a time to each follower, on one connection, and cancelled a transfer at a deadline whatever its progress.

## Roofline

The Mathis bound for one connection is 1.22 × MSS / (RTT × √loss). With 1,448 bytes and 150 ms:

| Loss | One connection | 32 connections | Needed |
|---|---|---|---|
| 0.1% | 3.0 Mbit/s | 95 Mbit/s | 10 Mbit/s for 3,000 edits/s: the log grew by 425 bytes per edit, in compressed entries |
| 1% | 0.94 Mbit/s | 30 Mbit/s | 3.1 Mbit/s for 300 edits/s of 1.3 KB, whose entries are below the log's compression threshold; 20 Mbit/s for a checkpoint |
| 3% | 0.54 Mbit/s | 17 Mbit/s | Seals |

So no pipelining on one connection can meet a target, and a checkpoint needs at least 22. A commit takes one round trip, or two through a follower.
Without pipelining, an entry also waits for the batch before it. A write then waits up to 1 s for its seal, and for that commit: the floor of the p99 is about 1.2 s.

## Options

| Option | Verdict |
|---|---|
| Whole batches, each on another connection | Not built. A batch of 130 KB takes 9 round trips at 1% loss, and a 16 MiB entry over 2 minutes |
| Pipelining that relies on one connection's order | Not built: see the roofline. Handlers also run on a thread each, which loses that order |
| A lower compression threshold in the log | Not built. Compressing on the link also covers forwarded proposals and the purge's padding, and changes no stored byte |
| Idempotent fragments on a pool, and the call itself on the control connection | Chosen. Fragments can be repeated and their connections closed freely, while a call is still delivered at most once |

`OrderedAppends` only delays and merges requests, before every guard, so the spin models are unchanged. Merging is needed because `DurableReplies` serialises
appends with their fsync: 16 batches in flight would otherwise cost 16 fsyncs.

One rule of the leader had to be restated. It ignored a reply below the highest acknowledged index. With pipelining, every heartbeat's reply is below it, and on a
slow link every batch's reply is older than its 3 s lifetime, so nothing would commit. Now a reply counts if it reaches the current match index. Counting lower
ones too would let a heartbeat for entry 5 renew the lifetime of an acknowledgement of entry 10.

## What each part gains

`LossyLinkMeasurement` at 1% loss, on six cores of a busy machine, two runs each, before the last two changes below. Five nodes append 200 incompressible entries of 20 KB, ten a second (1.6 Mbit/s).
The parts were turned off by changing `MAX_CONNECTION_COUNT` and `MAX_BATCHES_IN_FLIGHT`. For BBR, the emulated route lost its `congctl cubic`.

| Variant | Acknowledged at the leader | Its p50 in ms | Acknowledged at a follower | Its p50 in ms | Checkpoint, Mbit/s |
|---|---|---|---|---|---|
| None | 160; 75 | 1,907; 2,074 | 22; 0 | 6,470; none | 0.8 (one run) |
| Pipelining alone | 200; 186 | 474; 1,013 (p90 over 7 s) | 161; 200 | 11,898; 13,296 | |
| 32 connections alone | 200; 200 | 479; 435 | 200; 200 | 716; 685 | 31.6; 36.2 |
| BBR alone | 200; 200 | 600; 536 | 200; 200 | 789; 733 | 10.5; 34.6 |
| Connections and pipelining | 200; 200 | 263; 249 | 200; 200 | 563; 477 | |
| All three | 200; 200 | 307; 259 | 200; 200 | 639; 636 | 47.0; 55.1 |

Connections give the throughput, and pipelining saves about 200 ms. BBR can replace the connections at this rate. Beside them it adds nothing to appends, and half to a checkpoint.

## What failed

- **Opening connections on the sending thread.** The first version lost its leader at the first large append. We suspected the window. In fact gRPC parsed the TLS key
  for each channel, on the thread that sends heartbeats. The TLS context is now shared, and neither connecting nor compressing runs on that thread.
- **No open connections.** A new leader's first entries took 1.4 s. Pings now keep four open.
- **A batch per entry.** On loopback, 64 writers of single entries got 2,344 entries/s against 5,051 in release 0.6.0. With 10 ms between pipelined batches they get 5,184 and 6,202, against 6,582 and 7,492.
- **A window that every late call reduces.** To protect a full link, we timed a repeated fragment from its first attempt, and penalised multiples of the target latency. A checkpoint fell to 15 to 26 Mbit/s:
  a trace showed the window growing to 256, and the late calls of that one round trip reducing it to 1, every 5 s. It now at most halves per round trip, which gave 23 to 30 Mbit/s.

## Costs

A token bucket on the emulated device limited all links together. These runs had no backpressure, and one run each unless stated.

| Limit and queue | Offered | Acknowledged at the leader: 0.6.0 | Now |
|---|---|---|---|
| 20 Mbit/s, 200 ms | 26 Mbit/s | 145 of 150, p50 6.1 s | 150, p50 1.2 s (first window rule) |
| 5 Mbit/s, 1,500 ms | 8 Mbit/s | 10 of 100, with elections | 100, without one (first window rule) |
| 5 Mbit/s, 50 ms | 2.9 Mbit/s | 100, p99 0.6 s | 100 in both runs, p99 2.0 s |
| 5 Mbit/s, 50 ms | 8 Mbit/s | 62 of 100, with elections | 6 and 13; 16 to 100 with other window rules |

So an overloaded link with a short queue does worse than with one connection. We infer that many connections cause retransmission timeouts there, on which the in-order commit waits.
A window that reacts to the kernel's retransmission count might do better, and was not tried.

That was measured again for release 0.7.0, with `tc qdisc replace dev links root tbf rate 5mbit burst 4k latency 50ms` inside `emulate-network`, on a busy machine:

| Load | Acknowledged |
|---|---|
| The last row, at its commit `300163de`; two runs | 68 and 89 of 100 at the leader, and then 28 and 18 at a follower |
| The same at `48f484d3`; four runs, two with another `burst` | 100, 100, 100 and 86 at the leader; 96, 25, 100 and 100 at a follower |
| Five whole origin nodes, offered 600 edits/s for 40 s, with retries; one run | 17,880 of 24,000 edits, for 94 MB on the link. With a queue of 1.5 s: 23,760, for 87 MB |

So the origin does not collapse, but loses about a quarter of what the link could commit. `TransferWindowTest` has the inferred cause as an expected failure, on a model of the link.
No test runs the kernel's queue, because its outcome varies as above.

On loopback, a checkpoint of 2 GiB took 15.5 s instead of 7.8 s, in one run each, because its chunks have 16 KiB instead of 1 MiB.

[write-backpressure.md](write-backpressure.md) has the runs of whole origin nodes on an idle machine.

## Staging large entries

The log commits in order, so a seal waited for the transfer of a large transaction before it. The earlier plan was a new kind of log entry, with a transaction in
chunks. Every node would then have to keep an incomplete transaction across seals, restarts and checkpoints, and the archive's readers would need it too.

Staging changes no entry. The leader uploads the bytes to the followers at a low priority, and appends the entry once a majority has them. The append is then sent as three
parts, of which the middle one has already arrived. The link compares the request with the staged bytes, so a follower executes exactly the request that it would
have got otherwise, and no rule of Raft changes. It costs an entry of 1 MiB or more one round trip; batches of ordinary reviews compress to less than that.

Five nodes, 150 ms and 3% loss, 20 edits/s, and two transactions of 8 MB of random text. One run each on a busy machine:

| | Longest gaps between versions | p99 of the other edits | `write` of the transaction |
|---|---|---|---|
| Before | 3.8 and 2.6 s | 7.5 s | 10.0 and 10.9 s |
| Staged | 1.3 and 1.3 s | 1.6 s | 6.7 and 7.0 s |

The staged run also had the larger initial [window](write-backpressure.md#the-step-from-idle). Below 2 Mbit/s the upload outlasts its timeout, and the seal waits for the rest.

## The peer transport, at `7a349fac`

One gRPC port carries Raft, checkpoints, forwarded appends and `sendRequest`. Off loopback it requires mutual TLS from
`PeerTls`. Each certificate names its node's advertised host, and every certificate of the CA is trusted as a member.
Certificates are read at start-up. `dialOverrides` changes where a node connects, not the name that it verifies.

One CUBIC connection carries 0.9 Mbit/s at 150 ms and 1% loss, so a node has two kinds of connection to each member:

| Connection | Carries | Delivery |
|---|---|---|
| Control, one | Every call and its reply: heartbeats, votes, clock samples, and requests of up to 1 KiB whole | At most once |
| Pool, 4 to 32 | The content of larger requests, compressed, in fragments of 16 KiB; checkpoint chunks | Repeated on another connection when late |

A fragment has no effect by itself. A request is executed when its call and all its fragments have arrived. An upload fails after 3 s
in which no fragment arrived, so a slow link fails none. `TransferWindow` limits the fragments in flight so that most of them take less than
three round trips plus 200 ms. If no connection of the pool opens within a second, fragments take the control connection.

The leader sends each follower up to 16 batches of at most 512 KiB, or of one larger entry, without waiting for a reply. `OrderedAppends` restores their order and merges those that wait for
the disk, before any guard sees them. For example, batches 5-6 and 3-4 that arrive during the fsync of entry 2 become one append of 3-6, which the
leader could have sent itself. So pipelining changes no rule of Raft or of the gate.

Entries commit in order, so the leader **stages** one of 1 MiB or more: it uploads the bytes behind all other fragments, and appends the entry once a majority has them,
or after 1 s per 256 KiB. The append then refers to those fragments. That only shortens a request, and any repetition carries the whole entry.

Peer sockets use BBR where the kernel permits it, unless the JVM has `-Dfinchpost.bbr=false` or the route has a `congctl`.

A member of release 0.6.0, recognised by a header that its replies lack, gets one batch at a time and each request in one piece. Its links
therefore keep the throughput of one connection until it is upgraded.

- An uplink of a few Mbit/s with a short queue drops many packets of the pool when it is overloaded, and then commits less than one connection would.
