# The archive

## Problem

A restore rolled a backup forward from mirrors. With one holder paused for 40 s it undid a takedown, and it always lost the audit
trail and names since the backup. A trial showed that a backup and a copy of one node's log suffice for the existing replay. What remained was
to make that copy continuous, safe from the origin, and ahead of the clients.

## Roofline

300 edits/s are about 1 Mbit/s of log, which is all that one CUBIC connection carries at 150 ms and 1% loss. A version is archived after a
poll (up to 100 ms), about two round trips and three fsyncs: 0.5 s without loss, within the 2 s by which a root is delayed anyway.

## Choices

| Question | Options | Choice |
|---|---|---|
| What waits? | The acknowledgement, or the root | The root. It is already delayed, and what no client has read can be written again |
| How does a node know? | A log entry, or reports | Reports, and peers when those are 500 ms late. An entry needs the quorum whose loss is the case that matters |
| How is a missing tail seen? | Scan the segments, or a catalog | A catalog, replaced after each append. Without it, a truncated segment looks like a torn write |
| A gap, a restore, reused indexes | A case each, or one | One: a new timeline. Each is gapless, and one without a base is an error |
| Which base may replace another? | One that matches its signed root; one that a majority reports; one that a replay reproduces | The second. Any node can sign a root, and a replay of a day's log for each base costs too much |
| Cipher | Tink, or the JDK's AES-GCM | The JDK's, with random nonces and the position as associated data. It adds no dependency |

Only the chosen options were built.

## Measurements

`finchpost bench archive`: three origin nodes and a mirror, 300 edits/s, and the archiver 150 ms away at 1% loss on the emulated network. Three
alternating pairs of 30 s, on four cores of a busy shared machine. Bases bypassed the links.

| p99 in ms | Without an archive | With |
|---|---|---|
| Acknowledgement, first run | 1042, 1040, 1010 | 1033, 1060, 1013 |
| Acknowledgement, second run | 1041, 971, 1027 | 1065, 988, 1072 |
| Visible on the mirror, first run | 3077, 3067, 3040 | 3057, 3240, 3035 |
| Visible on the mirror, second run | 3069, 3011, 3045 | **4585, 4700, 4810** |

The median visibility grew by at most 50 ms in the first run, and by 120 to 250 ms in the second. No root bypassed the archive in either. The second run
misses the target of 1 s at the p99. Its cause is not established: the emulator delivered 8% of its packets late instead of 2%, and the code differed
by the change below and by unrelated ones. The likely one is that a stalled response also delays the versions behind it. So a request for the newest versions
is hedged to a second node after 600 ms.

On an otherwise idle machine, three runs of one pair each on six cores, at `2fa48ca9`:

| Code | Added to the visibility p99, ms | Runs with a bypass | Catch-up, Mbit/s |
|---|---|---|---|
| Unchanged | -11, **1690**, -11 | 1 | 22.4, 22.7, 24.7 |
| Hedged requests | -12, 348, -11 | 0 | 26.0, 25.2, 25.0 |
| [Other probe schedule](bulk-transfers.md#on-an-idle-machine), no hedging | **1182**, 1, **1920** | 1 | 22.1, 24.8, 28.2 |

So the stall does not come from a busy machine. No run added to the acknowledgement's p99. Three of six runs without hedging missed the target, and none of three with it.
That favours hedging, but one in eight such samples would look so by chance.
Six more alternating runs of each, two at a time on seven cores each, settled it. Unhedged: **1926, 1935**, 12, **1860**, 445 and 3 ms, with a bypass in three.
Hedged: 1, -94, 149, -84, 379 and **1529** ms, with no bypass. Hedging was adopted. Its one miss was not traced; a hedge can lose a packet too.

## What went wrong

**Three ranges in flight were one.** The first range of a backlog was far over the response limit, so its remainder was fetched piece by piece: 8.3, 5.2 and
17.6 Mbit/s for 39 MB. Planning the ranges again after a short response gave 24.6, 5.7 and 18.6, including the start-up. The target of 20 is not met reliably.

**An outage never ended.** Roots were to wait again once the archive held every released version. With a root delay below the archiver's latency it
never does. They now wait again when it is under 2 s behind.

**The stall was a queue.** A trace of 170 versions showed transfers of 0.7 s on average, for a version each second, on the one to four connections that the throughput
probes chose. Three slow ones in a row took 1.7, 1.5 and 2.4 s, each with the backlog of the last. The archiver is a single client, so its log transfers now
start at 16 connections, which also spares a catch-up its ramp-up. The three worst versions were 1.9, 0.9 and 0.7 s later than the usual 2.1 s before, and 0.1 s at most afterwards
(one run of 170 s each, busy machine).

## Six runs of `bench archive`

```sh
./finchpost bench archive --rounds 1 --json
```

Three origin nodes and a mirror take 300 edits/s for 30 s without an archive, and for 30 s with one. The archiver is 150 ms away on an
[emulated network](../docs/guides/testing.md#emulated-networks) with CUBIC and 1% loss each way; its bases bypass the links. It then restarts and copies 39 MB of missed log.
The runs shared a busy 32-core virtual machine, whose load caused the high values on both sides.

| Six runs, in order | Without an archive | With | Target |
|---|---|---|---|
| Acknowledgement, p99 in ms | 1,515, 1,085, 1,587, 1,090, 1,180, 1,489 | 1,040, 1,021, 1,961, 1,118, 1,141, 1,119 | Nothing added: met in the median |
| Visible on the mirror, p99 in ms | 3,836, 3,078, 3,555, 3,095, 3,169, 3,495 | 3,068, 3,057, 4,409, 3,102, 3,138, 3,131 | Under 1 s added: met |
| Catch-up in Mbit/s, including start-up | | 33.3, 31.8, 28.2, 34.7, 31.8, 30.4 | 20: met |

No root bypassed the archive. [The journal](archive.md) has the variants that were tried,
and [transfers.md](../docs/performance/transfers.md) the catch-up from a single node.
