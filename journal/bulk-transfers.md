# Bulk transfers on long, lossy links

## The problem

No benchmark had moved bulk data over a link with both delay and loss. `finchpost bench transfer` does, at 150 ms and 1%
loss each way. With release 0.6.0, a backup failed at its first chunk, because 4 MiB had 15 s. Seeding ran at 0.9 Mbit/s,
repair at 1.0, and a full mirror stored versions 7.3 s late at 300 edits/s.

All figures are single runs on 4 cores of a busy virtual machine.

## The roofline

At such a loss CUBIC behaves like Reno, whose rate is `MSS / RTT * 1.22 / sqrt(p)`: 0.94 Mbit/s, or a window of 12 packets.
So 20 Mbit/s need at least 22 connections, and the feed's 1.0 to 1.2 Mbit/s fill one entirely. Plain TCP over 20 s,
slow start included (`./finchpost emulate-network --loss 1 -- experiments/bulk-congestion/probe.py`):

| CUBIC, 1 connection | 4 | 16 | 48 | BBR, 1 connection |
|---|---|---|---|---|
| 1.3 Mbit/s | 5.7 | 24 | 65 | 72 |

## Whole requests on many connections, or parts of one response

The first plan was a pool that gives each request a connection. It was dropped on paper. A repair response has 450 KB, so a step
would take 4 s, and 20 Mbit/s would need over 22 steps in a heap of 256 MiB. The feed has one download at a time, and a
0.6.0 backup chunk would take 35 s. Each caller would have needed its own way to make small requests.

Splitting the response does that once. The server keeps the body and sends the first part, and the transport fetches
the rest over its other connections. Callers keep their protocols and see one response. It costs a round trip, which overlaps the first part.

- A response is admitted and charged whole, and each byte is served once. Otherwise shedding one part would waste the
  others, and a mirror could multiply its budget at the origin by repeating parts. The price is that a lost part fails its request.
- Parts use the request's path with a header, not a route of their own, so a proxy that forwards only known paths still works.
- The limit grows by a factor of three or four, because one second of a lossy connection is too noisy to show a smaller gain.
- The part size follows the measured rate, so a fast link soon gets its responses whole.

## What each step gains

| Change, cumulative | Backup | Seeding | Feed: mean until stored |
|---|---|---|---|
| Release 0.6.0 | Fails | 0.9 Mbit/s (one shard) | 7.3 s |
| Split responses; for the backup also four chunks at a time | 27 Mbit/s with half of the processor time stolen, 32 without | 3.1 Mbit/s (16 shards of 5 MB, time stolen) | 0.96 s; 0.78 s in a later run |
| Up to 12 repair steps, a step limit per source, smaller claims of buckets, and split keys | | 9.0 Mbit/s (16 shards of 3 MB); 25 and 27 (one shard of 101 MB) | |

The wrong guess was that connections alone would fix repair. A split step still takes most of a second: the request, the parts,
and the recovery of the slowest part. Few steps ran at once, for three reasons: a source had a limit of two, one step
claimed all buckets of a small shard, and a large bucket was a chain of steps. The three were fixed together, and not measured apart.
Concurrency without splitting was not built; by the roofline, 12 steps on 12 connections carry 11 to 16 Mbit/s, and on one connection 1.

A source's step limit grows with large verified steps and halves at a refusal, so an overloaded holder is back at two after three refusals.
Only four responses are decoded at a time, as before, so the additional steps hold only compressed bytes.

Repair after a day of edits reached 18.2 Mbit/s on 61 MB: 1 MB in the first 5 s, for the top tree and while the connection and step
limits grew, and then 22 Mbit/s. With 16 steps it reached 18.0, so 12 stayed. What limits it then is not known; the source, which runs one
repair request at a time on its one processor, is the suspect.

Overlapping the end of one shard with the start of the next would help only networks whose shards have a few megabytes, and was not built.

## The origin's egress

The feed's budget counts a split response once, and the benchmark's copies stayed at 2.1 for two mirrors.

Seeding 12 full mirrors in two regions with 60,000 records (`cluster up --delays --uplink-mbps 40`, short of processor time) took 1.2 and
2.0 copies from the origin with release 0.6.0, and 2.0 in three runs afterwards, two of them with 16 steps. Two is the design's figure: one per region. After the first pair of
runs the additional steps looked guilty, so steps beyond four now go to mirrors first. That changed nothing measurable, and the second run of 0.6.0
showed that its 1.2 was chance. The rule stays, because it keeps the origin's share of a mirror's steps from growing.

These runs found a bug: a busy server closes new connections, which over plain HTTP looks like a lost part. A part without any response is now requested again.

The nodes of those fleets accepted 290 to 540 connections, against 250 to 260 before. The likely cause is that a source without processor time looks like a slow
link until a probe fails. Without loss, a backup ran at 123 Mbit/s and still opened 4 connections, probably because its first sample fell into slow start.

## BBR

BBR alone carries more on one connection than CUBIC on 48. But it paces, which delays every lookup. The same probe, with pages of 14.7 KB, 1,500 of each:

| Wait in ms: p50, p90, p99 | CUBIC | BBR |
|---|---|---|
| Round trip of 30 ms | 32, 62, 266 | 34, 63, 269 |
| Round trip of 150 ms | 151, 301, 594 | 166, 307, 599 |

So the HTTP server does not select it. BBR for only the additional connections would reach the same rates with 4 of them instead of 48.
Its effect on lookups that share a full uplink cannot be measured on the emulated network, which has no queue, so that was not adopted either.
The same gap applies to 48 CUBIC connections; they stay only while they raise the rate, which they do not on a full link.
A host whose default is BBR keeps it.

## On an idle machine

[transfers.md](../docs/performance/transfers.md) has three runs on pinned cores. Repair stayed at 18.4, 16.5 and 18.3 Mbit/s, so competing work was not its limit.

The next guess was the ramp-up: each connection limit takes 1.5 s, and after one failed probe at 4 or 16 connections, no higher limit is tried for over 32 s.
A schedule that skips limits and repeats that probe after 2 s repaired at 16.6, 13.9 and 18.2 Mbit/s, which is no gain. It became one of the changes below.

## Repair's three limits

A trace of each request showed why no single change had helped. Of 30 s, the ramp-up took 6. Then twelve steps of 200 KB took 0.9 s each, of which
two round trips only compare fingerprints: 22 Mbit/s by Little's law, on connections that could carry 45. And every 8 s the time slice let all steps end, for a second at half the rate.

The same 63 MB, on a busy machine, in Mbit/s:

| Changes | Runs |
|---|---|
| None | 16.5, 11.4 |
| Probes that skip limits and are repeated soon | 15.6, 15.3, 14.0 |
| Those, and a slice of 30 s | 14.7 |
| Those probes, and up to 24 steps | 17.4 |
| All three | 24.3 |
| Also a second sample before a higher limit is rejected | 24.4, 25.6, 24.5 |

With more steps a drain costs more, and with a longer slice the steps are the limit, so only both together gain. The second sample is for the runs in which
a probe failed because the new connections had not finished their handshakes. Steps beyond twelve start only while steps take under 1.5 s, since 24 responses would time out
on a full link of 5 Mbit/s. The origin still gets at most twelve. What remains is 5 s of ramp-up and 3 s of small last steps; between them the rate is 40 Mbit/s.

## The parameters, at `7a349fac`

The server splits only a response of status 200 and at least 64 KiB, after a first part of at least 16 KiB. It admits and
charges the response whole, in its route's class, and keeps it in the client's share of memory until it has sent
that many bytes or the timeout for reading it ends. So no byte is sent twice, and a part that breaks off fails its request.
Requests for parts count as `operations`. Kept responses take at most a quarter of the memory budget; beyond that, responses are sent whole.

| The requester's parameter | Value |
|---|---|
| Connections to one node | 1, 4, 16 or 48, and at most one per part. The archiver's log transfers start at 16. The first is the node's usual connection; the others close after 15 s without a request |
| A higher limit is kept | While it is 1.25 times as fast as the lower one, and that carries under 40 Mbit/s. Higher and lower limits are tried again from time to time |
| Part | What one connection carries in 0.2 s, from 16 KiB to 2 MiB; two at a time per connection. A fast link thus gets most responses whole |

## Every run, against release 0.6.0

```
./finchpost bench transfer --json [--loss 1] [--cut 30] [--phases backup,seeding,origin_seeding,feed,repair,archive]
```

The receiver is 150 ms from its single source, on an [emulated network](../docs/guides/testing.md#emulated-networks) with CUBIC,
1% loss each way and no uplink cap. The data is one shard. A run of all phases takes about 12 minutes. Rates are
body bytes over the whole transfer, including the first 5 s, in which the [connections](../docs/formats/nodes.md#bulk-transfers) are added.
The figures are three runs with 400,000 records on a busy 32-core virtual machine; those of the feed and of seeding from the origin are from `2fa48ca9`, on idle cores.
Those of release 0.6.0 are single runs with 200,000 records on 4 cores of a busy machine.

| Transfer; the target is 20 Mbit/s | Size | Release 0.6.0 | Mbit/s |
|---|---|---|---|
| Backup | 332 MB | Fails at its first chunk | 33.2, 31.4, 31.7 |
| Seeding from a mirror | 203 MB | 0.9 Mbit/s | 32.8, 37.7, 35.3 |
| Seeding from the origin | 203 MB | Not measured | 27.8, 27.7, 29.6 |
| Repair after a day of edits | 63 MB | 1.0 Mbit/s | 24.2, 23.0, **13.8** |
| The archive's log | 68 MB | No archive | 31.6, 33.3, 26.1 |

The slow repair ran beside two other clusters, and was not traced. [Three more runs](bulk-transfers.md#repairs-three-limits) reached 24 to 26 Mbit/s.

| The feed of a full mirror at 300 edits/s, for 60 s | Release 0.6.0 | Measured |
|---|---|---|
| From a version's timestamp until it is stored: mean; share within 5 s | 7.3 s; 25% | 0.83 to 0.94 s; 100% |
| Served root behind the origin's: median; maximum | 6.4 s; 18 s | 0 s; 0.4 to 2.7 s |
| Origin egress for two mirrors, in copies | 2.08 | 1.80 to 1.91 |

The remaining figures are single runs on 4 cores of a busy machine.
Without loss, the backup reaches 123 Mbit/s and opens 4 connections, and seeding 71 Mbit/s with 2.
A cut of 30 s lengthens the backup by 31 s, and seeding by 33 s. It repeats only the requests in progress.

Many small shards (`--records 100000 --shards 16`) have not been measured since their repairs overlap.
A shard at full size has about 2 GB.
