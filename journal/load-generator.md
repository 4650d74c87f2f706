# The load generator's cost

## Problem

`finchpost load read` runs the real client for every simulated user, so its CPU time decides how many
machines a fleet run needs, and a saturated generator looks like a slow network.

```sh
./finchpost generate --records 30000 > records.jsonl
./finchpost cluster up --directory net --import records.jsonl --origins 1 --mirrors 40 --regions 8 \
  --mirrors-per-process 20 --tls --delays --faulty offline=8,tamper=2 --detach
java @cli/jvm.options -XX:ActiveProcessorCount=4 -cp 'cli/target/finchpost.jar:cli/target/lib/*' \
  experiments/generator-cost/GeneratorCost.java net 30000 1000
```

That is 1,000 lookups/s of the reference traffic from a new JVM, with 1,400 directory entries, measured from its 30th to its 90th
second. The machine was busy, and the emulated delay adds timers that a real network does not.

## Profile

We expected copies of the directory, certificate validation or the JIT compiler to dominate. None does.

| Share of CPU time | |
|---|---|
| Kernel, mostly parking and waking threads | 28% |
| BoringSSL, at 0.23 handshakes per lookup | 12% |
| Proof: zstd, decoding and SHA-256 | 7% |
| Ed25519 | 5.5% |
| JIT compilers | 4.4% |
| Garbage collector | 2% |
| Certificate validation | 1.3% |
| Drawing mirrors from the directory, which all clients share | 0.7% |

## Changes

The two sides of each row ran at the same time, once. Figures are microseconds of CPU time per lookup.

| Change | Before | After | Decision |
|---|---|---|---|
| Cache the last verified roots; create the TLS engine after the TCP handshake | 2,100 | 1,973 | Kept |
| The same, with 2 carrier threads, 2 event loops, the parallel collector and huge pages | 1,998 | 1,479 | Kept, but with 4 event loops: a lost region needs them for handshakes |
| Parallel collector, 2 GiB heap and huge pages, at 2 carrier threads and 4 event loops (first 40 s) | 1,573 | 1,510 | Kept |
| Arrivals in 5 ms batches, at 1 carrier thread and 1 event loop | 1,222 | 1,152 | Rejected: it changes the traffic |

One carrier and one event loop are cheapest, but leave two of four processors unusable. Several runs, with one
carrier and with two, collapsed when other work saturated the machine; one of those exhausted the mirror process's file
descriptors. They gave no figure for `-XX:TieredStopAtLevel=1`.

The experiment has few distinct certificates. In a separate loop, validation cost a young JVM 0.6 ms per
handshake among 140 certificates, and 1.4 ms for the first 3,000 handshakes among 1,120. A cache of validated chains
would save a few CPU-seconds once per lost region, so we added none. We also kept the post-quantum key share,
because browsers send it.

## Backlog

The generator used to count an arrival as failed when 2 s of lookups were pending, although a lookup has 10 s.
Now only that deadline limits the backlog. Each result has the generator's CPU time and delay per second, which
separate its saturation from the network's.

## A saturated generator did not recover

Simulated clients share processors, so they took the generator's own lag for slow mirrors, and their hedges
added handshakes. On separate machines, 3 of 7 load hosts collapsed that way at 357 lookups/s per vCPU. Arrivals now
wait while a probe task on any event loop, or on a virtual thread, is over 10 ms late. That delay counts in the
lookup's wait, and slow mirrors do not cause it.

We ran 400 lookups/s on one core, and shared it with six busy loops for 10 s from about the 36th second. One run each:

| p99 | 30 to 50 s | 50 to 70 s | 70 to 90 s |
|---|---|---|---|
| Without the throttle | Failed | Failed | Failed, at 0.93 handshakes per lookup |
| With it | Failed | 139 ms | 136 ms, at 0.14 handshakes per lookup |

The limit of 10 ms was too tight for virtual machines. In [the second full run](full-fleet.md), load hosts that waited for the hypervisor fell seconds behind their schedule while a third of their time was idle,
and the stall reports name the arrivals, not the threads. The limit is now 50 ms. That was not the whole cause: in the next run, such hosts still fell behind.
