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
