# Backpressure on writes

**Problem.** With five nodes 150 ms apart and 1% loss, 300 edits/s stopped the signing of versions for over a minute, and every read depends on that signature.
A node allowed 16 entries of 2 MiB in flight whatever the link carried, and seals queued behind them. Appends timed out after 10 s but stayed in the log's
queue, while their slots took new entries. Clients timed out after 4 s and proposed the same transactions at the next node. So the queue only grew.

**Roofline.** One CUBIC connection carries about 1.22 × 1,448 bytes / (0.15 s × √loss): 118 KB/s at 1% and 68 KB/s at 3%, and less with retransmission
timeouts. The same code must also fill a loopback link at 50 MB/s. A fixed bound cannot do both: 5 s of the first is 7 ms of the second.

**Design.** [origin.md](../docs/design/origin.md#backpressure) has the rules. The choices behind them:

| Choice | Alternative, and why not |
|---|---|
| The window is 1.5 s of the measured commit rate | It needs no loss signal, and a stall lets the samples expire. A target above the measured base latency, as in LEDBAT, would suit slow disks. But each node would take the others' queue for its base, and raise the target without bound |
| A sample starts at the last commit before the proposal, as in BBR | Entries commit in groups. Measured from its own proposal, a small entry would be credited with the large ones before it |
| Each node has its own window | A bound at the leader misses the link from a follower to the leader, refuses bytes only after they crossed it, and is absent while 0.6.0 leads |
| It counts uncompressed bytes | They are known before an entry is encoded, and they are the cost when applying is the bottleneck |
| A timed-out entry keeps its bytes and ids until a barrier commits | Otherwise the largest transaction could be added to the queue every 10 s |
| The client asks a slow node's status before it moves on | A longer timeout would lengthen the pause after a failure. Looking ids up in the store misses the entries that are not sealed yet, which are the ones that get repeated |
| One express entry of 16 KiB | Serving the smallest request first starves large ones |

Those alternatives were reasoned about, not built.

**Measurements.** Five nodes with TLS, 150 ms apart, with CUBIC, 30,000 records and open-loop writes. The nodes, the packet relay and the writer shared **four cores of a
busy machine**, at times with 50% steal, and started cold. Each row is one run, so the waits are upper bounds and small differences mean nothing.

| Code | Loss, edits/s, duration | Acknowledged | p99 | Longest gap between versions |
|---|---|---|---|---|
| 0.6.0 | 1%, 300, 60 s | 2% | | Over 60 s |
| 0.6.0 | 3%, 3,000, 60 s | 0% | | Over 74 s |
| Backpressure alone: first window, one seal at a time, one connection | 1%, 300, 60 s | 81.5% | 131 s | 6.2 s |
| First window, pipelined seals, pipelined and striped appends | 1%, 300, 90 s | 100% | 3.3 s | Not recorded |
| The same | 1%, 300, 30 s | 100% | 2.5 s | 1.3 s |
| The same with the sampled rate | 1%, 300, 90 s | 100% | 3.7 s | Not recorded |
| The same | 3%, 3,000, 30 s | 44% within 40 s | | 2.1 s |
| The same, before the last change of the lower bound; all four cores saturated | 0.1%, 3,000, 40 s | 100% | 44 s | 2.3 s |

Backpressure alone keeps the signing alive, and adds no throughput. **The p99 of 3 s is not shown** by these runs. In the run of 30 s, the three slowest seconds were the first three.

**What failed.**

- The first window was the bytes committed in the last 1.5 s, plus 64 KiB. Refused clients move to other nodes, so five such allowances added 3 s of queue to one connection. The
  64 KiB became a lower bound. And the sealer waited for each seal, which made the queueing delay the interval. Seals are now pipelined.
- That window only doubled per round trip, so it needed six of them to admit 3,000 edits/s. The sampled rate needs two or three. This is calculated: the shared cores showed no gain.
- One entry that filled the window left the link idle for a round trip: 90% utilisation in `ProposalQueueTest`. A divided request now takes half a window at a time.
- A lower bound that doubled after each punctual commit oscillated on a link of 50 KB/s, since small entries are always punctual. It now stays low for 30 s.

**Open.** A transaction larger than the window still delays the next seal by its transfer time; dividing it needs a new kind of log entry. Where a commit takes over 1.5 s even
without load, as on a very slow disk, a node commits only 64 KiB per round.

**On an idle machine**, at `2fa48ca9` ([method](../docs/performance/origin.md#lossy-links)), every edit was acknowledged:

| Loss, edits/s | p99, ms | p50, ms | Longest wait in the first 5 s | Afterwards |
|---|---|---|---|---|
| 1%, 300 | 2011, 2166, 1828 | 1035, 1056, 1026 | 2.4, 2.8, 2.2 s | 2.0, 2.6, 1.9 s |
| 0.1%, 3,000 | **4851**, **3284**, 2571 | 1004, 986, 788 | 6.6, 4.3, 3.4 s | 1.9, 2.0, 1.4 s |

The miss is the step from no load to 3,000 edits/s on cold nodes; later their 18 cores are under 25% busy. Whether JIT compilation, the window's growth or the opening of
connections dominates was not separated. On ten shared cores the same step took 30 s to drain, for a p99 of 22 s, which points to processor time.

Two parts of that were then separated, in three alternating runs of 10 s each. The same step on nodes that had already served it once left no edit over 3 s (once 300),
against 900 to 3,900 edits on cold ones; a p99 of 3 s over 90 s allows 2,700. Sixteen spare connections and twice the initial `TransferWindow` changed nothing:
3,900, 900 and 2,100 edits, against 2,700, 2,400 and 1,800. So the miss is compilation in six new JVMs, the writer's included.

The peak rate was 31,350, 35,310 and 31,110 edits/s, against 41,700 to 49,700 at `cdf5c168`, and the CPU per edit 415 µs against 312. The two were not measured alternately, and
backpressure, pipelined replication and write guards all lie between them, so the cause is not established.

## The step from idle

Compilation was only a part of that miss. In a trace of each entry, the cold writer and node took 1 s to the first proposal. The window then needed four round trips of 0.4 to 0.6 s
to grow from 256 KiB, the backlog drained at 2.9 s, and its seal came up to 1 s later. The first requests also exceeded the window, so their remainders queued again at the back.

The window now starts at 1 MiB. On an idle machine the p99 at 3,000 edits/s was 2154, 2648 and 2914 ms. Runs of 12 s on a busy one did not separate the two sizes: 0, 900 and 6,300 edits over 3 s,
against 1,800, 900 and 300. With a load average of 100 the p99 was 98 s, so the nodes need their processors.

A plain increase failed `ProposalQueueTest` at 50 KB/s, where the lower bound returned every 30 s. So a late commit keeps it at 256 KiB for an hour, and at 64 KiB while the
window stays over half full. The price is that a node's first overload queues 1 MiB, which exceeds 5 s below 2 Mbit/s, unless [a probe](check-staging-seeding-and-aliases.md#the-initial-window) has found the link slow.

## The window's parameters, at `7a349fac`

Seals share the log with transactions, so **a node has no more bytes in flight than it commits in 1.5 s**, by its measured rate.
This window has 1 to 32 MiB. After a commit that took longer, its lower bound is 64 KiB until it has been half empty for 30 s, and 256 KiB for an hour.
It is also 256 KiB while a starting node cannot send a probe of 1 MiB to a majority within 3.5 s.
A seal therefore queues for about that long, whichever link, disk or processor is the bottleneck. Up to four seals can be in flight,
so versions keep their interval, and reads do not depend on the write load
([journal](write-backpressure.md)).

Requests take turns in this window. While it is full, requests of up to 16 KiB use one extra entry, so a takedown passes a bulk load.
An id that is in one of the node's pending entries waits for that entry's outcome.

| A request that | Gets |
|---|---|
| has not started after 1.5 s | Status 429 with `Finchpost-Not-Proposed: true` |
| has not finished after 10 s, plus 1 s per 256 KiB | The outcomes of a prefix, and `unknown` for the rest |

`WriteClient` and `finchpost write` back off after status 429, and continue in order after a prefix. They move an unanswered request to
another node only if `/v1/status` does not show that its node is signing.

A transaction that is larger than the window is proposed by itself. Seals pass it, because its bytes reach the followers before it enters the log.
