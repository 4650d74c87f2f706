# A small mirror in a fleet

## Problem

In a fleet, a mirror used half a core for 134 lookups/s: 4 ms each, against 0.15 ms in the throughput benchmark.

`experiments/small-mirror/FleetShareLoad.java` sends one mirror, pinned to one core, 280 requests a second, 80 of them on new TLS
connections. The mirror held 1/16 of 800,000 records, among 39 running mirrors and 1,400 directory entries, at 300 edits/s. Figures
are from seconds 15 to 60 or 75 of the load, directly after a start, on a shared machine at load averages of 40 to 50. "Local p99" is
the wait for a lookup of the mirror's own shard, which includes no other node. Each value is one run.

## Where the time goes

| Share of the core | First minute, no AOT cache | After three minutes, with a cache |
|---|---|---|
| Event loop | 36% | 29% |
| JIT compilers | 31% | 2% |
| Store reads and compression | 4% | 3% |
| Sync, repair and applying versions | 2% | 1% |
| Compaction and GC | 2% | 2% |

We had suspected announcements, signature checks, probes and directory scans. They are inside the 2%. The event loop's profile is flat:
system calls are 16% of it, handshake cryptography 9%, verifying forwarded sections 5%, and no method has over 4% by itself. We attribute the
rest of the gap to the benchmark to connection set-up, and to code that runs once per wake-up with cold caches.

## Options

| Setting | CPU | Of it JIT | Local p99 (ms) | New-connection p99 (ms) |
|---|---|---|---|---|
| No cache | 75, 83, 83% | 31, 34, 31% | 46, 46, 41 | 369, 871, 257 |
| **No cache, C2 and compaction at nice 10** | 84, 87% | 32, 36% | 23, 26 | 108, 150 |
| No cache, both compilers at nice 19 | 74% | 31% | 18 | 159 |
| No cache, C1 only | 50% | 0% | 15 | 125 |
| The origin's AOT cache | 52, 52% | 11, 11% | 17, 25 | 106, 140 |
| The same, both compilers at nice 19 | 100, 100% | 5, 9% | 131, 59 | **9,658, 3,328** |
| The origin's cache, transparent huge pages | 57% | 13% | 26 | 155 |
| **A cache trained on a mirror alone** | 50, 57% | 16, 16% | 20, 27 | 99, 197 |
| The same, less inlining | 44, 50% | 7, 6% | 19, 26 | 120, 197 |
| The mirror's cache, G1 | 63% | 17% | 79 | 510 |
| The mirror's cache, generational Shenandoah | 88% | 36% | 190 | 2,275 |

Both bold settings are kept.

- **Nice 19 for both compilers** looked best on one-core virtual machines with a slow ramp: a p99 of 160 ms, against 774 ms by default and
  790 ms with C1 only (24 mirrors, one run each). With a 15 s ramp it collapsed here. Slow code saturates the core, and the compilers then
  get too little time to replace it. So C1 keeps its priority, and nice 10 leaves C2 and compaction a tenth of a saturated core.
- **The mirror's own cache** has 65 MB instead of 101 MB, all of it resident. Peak memory in the same minute was 336 against 384 MiB.
- **C1 only and less inlining** win the first minutes and leave a slower event loop (40% and 31%, against 27%). Mirrors run for weeks.
- **Concurrent collectors** compete for the only core. The serial collector stays, with a pause of about 10 ms each second, and a full
  collection of 240 to 270 ms when the old generation fills. That took three minutes while evicted sections were garbage;
  with the cache in reused slabs, a four-minute run had none.
- **Trimming the native heap** returned 20 MiB after a minute of load, and now runs every 5 s.

## The AOT cache and the memory target

A packaged mirror with 1/16 of 60M records peaked at 520 MiB, which was reported as a miss of 512 MiB. That figure is `VmHWM`, so it
includes mapped libraries, while the target excludes the page cache. `bench shard` now reports `RssAnon` as well.

The JVM also relocates the AOT cache to a random address, which turns most of it into anonymous memory. Two packaged mirrors ran side by
side for four minutes, through seeding and an overload at 300 edits/s. They had 20 bucket bits, so a nearly full-size top tree and a full
heap, but only 260 MiB of data. One run, sampled every second, in MiB:

| | Anonymous part of the cache, in a shorter run | Highest `RssAnon` | `VmHWM` |
|---|---|---|---|
| Relocated | 49 | 446 | 493 |
| **`-XX:ArchiveRelocationMode=0`** | 27 | 425 | 495 |

The 22 MiB become reclaimable page cache, so `VmHWM` does not fall. Subtracting the 70 MiB between the last two columns from 520 projects
450 MiB at full size; that run was not repeated. The cost is a fixed address for class metadata. The heap's address already was fixed.
