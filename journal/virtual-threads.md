# A deadlock of virtual threads

## Problem

The JVM of a fault schedule hung once, and `lookup` and the harness already had workarounds for such hangs. The thread dump (JDK 25.0.3) shows a cycle:

1. Eight virtual threads load a class. The JVM's native frame pins each to its carrier, and the scheduler does not replace a pinned carrier.
2. Seven wait for the eighth, which waits for the monitor of a jar.
3. An event loop holds that monitor, and waits for the monitor of the JDK's cleaner list.
4. That monitor is free. Its last owner woke one waiter: an unmounted virtual thread that was opening a file, and now has no carrier.

HotSpot's `objectMonitor.cpp` lets a pinned virtual thread poll a monitor for this reason, but not a platform thread such as the event loop.
None of these locks is ours. Any pinned wait for something that an unmounted thread holds or gets next has the same effect, and a one-core mirror has one carrier.

`CarrierDeadlock` builds the same cycle with its own two monitors and a class initialiser. It hung with 1 carrier, and with the 64 of the workaround.

## Options

Only the first and last were built.

| Option | Outcome |
|---|---|
| 64 carriers | Rarer, but 64 threads that need one class are an ordinary start under load |
| Platform threads | A stack for each attempt and request, with thousands of clients in a process. It would also end the simulation in virtual time |
| Load all classes at start | Costs start-up time and memory, misses initialisers, and a library cannot do it for its host |
| Raise the parallelism during a stall, through `VirtualThreadSchedulerMXBean` | By the sources, it starts a worker only if its task enters an empty queue, and in a stall that queue is not empty |
| **Temporary platform threads run the scheduler's queue** | Chosen: `CarrierWatchdog`, which the first `EventLoops` of a process start |

The watchdog starts an empty virtual thread every 500 ms. If none has run, and no carrier then uses 1 ms of CPU time in another 500 ms, it starts a thread
that calls `ForkJoinPool.awaitQuiescence` on the scheduler. Their number doubles while the stall lasts, up to 1,024, and each ends when the queue is empty.

## What failed

**The first version took any 500 ms without a probe for a deadlock.** We had reasoned that a queue which advances still delivers earlier probes.
But at several times the capacity, they arrive several intervals apart. Under a CPU overload it started over 1,000 runnable threads, and a 20 s test took minutes.
The condition on CPU time corrects that, and `CarrierOverload` tests it.

## Limits

A deadlock still costs at least 1 s: the test program took 1.9 to 4.0 s, start-up included. One that pins over 1,024 further threads would not be resolved, but we could not produce it:
with 3,000 waiting threads on one carrier, and 5,000 on 64, the program ended within 4 s (one run each). The watchdog recognises carriers by the name of a JDK class;
`CarrierWatchdogTest` fails if a JDK changes it.

## Every thread, at `7a349fac`

An event loop never blocks, and most waiting is done on virtual threads. Store writes, lookups' store reads and DNS use platform
threads, because native code pins a virtual thread's carrier and a one-core mirror has only one. So do Raft and signing, which a
flood of lookups must not delay. `ID` is the node's id.

| Process | Thread | Count | Work |
|---|---|---|---|
| Any | `event-loop-*` | One per processor; one in a Java client | Sockets, TLS, admission control, timers and cached lookups |
| | `resolver-*` | Up to 32 | DNS |
| | Virtual threads | One per task | Blocking handlers such as repair, audits, enrolment and certificate renewal; a client's attempts and state files |
| | `carrier-watchdog` | 1 | Adds temporary carriers while all are [pinned](virtual-threads.md) |
| Any node | `disk-*` | Up to two per processor, or 8 if that is more | Store reads for lookups, and the page file's reads and writes |
| | `page-file`, `page-file-scan` | 1 each | Resize, expire and purge the page file; index it at start-up |
| | The common pool | By processors | The buckets of a large store transaction; at the origin also a version's deltas |
| | `store-purge` | 1 during a purge | Compacts the whole store |
| | RocksDB's own | 2 to 16 jobs | Flushes and compactions |
| Mirror | `ID-sync` | 1 | Subscribes to the feed, downloads, verifies and relays |
| | `ID-apply` | 1 | Applies verified versions to the store and the replica |
| | `store` | 1 | Recovers from corruption, drops shards, drives repair and scrubs |
| | `repair-step` | One per step in progress | Fetches, verifies and stores one repair step |
| | `refresh` | 1 | Refresh-ahead; at a low priority on one processor |
| | `version-saver` | 1 | Saves the top tree and the newest version |
| Origin node | Ratis's own | Several | Elections, log writes, one appender per follower, and the **apply thread**, which builds and signs versions |
| | `ID-lifecycle`, `ID-monitor` | 1 each | Start-up, checkpoints and the vote gate; the log's health |
| | `raft-call-*` | On demand | Calls between members |
| | Two fork-join pools | One per processor; 4 | Parse and batch writes; compress the feed |
| | `origin-sealer`, `origin-publisher`, `origin-clock` | 1 each | Propose seals; publish data and release roots; sample the members' clocks |
| | `origin-auditor`, `origin-rebalancer` | 1 each | On the leader, schedule audits and assign shards |
| | Other `origin-*` | 1 each | `members`, `archive`, `log-format`, `root-log`, `purge`, `barrier` (only with a version interval over 1 s), `export-cleanup`, `backup-cleanup` and `region-gauges` |
