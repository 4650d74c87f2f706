# Start-up time

## Problem

One `finchpost lookup` used 10 s of CPU on a busy machine, nearly all of it in class loading, reflection and
compilation. A one-core mirror needed over 7 s to its first answer. The current figures for each change are
in [docs/performance/startup.md](../docs/performance/startup.md). All runs shared a machine with a load
average of 45 to 150.

## Kept

| Change | Its own gain |
|---|---|
| Build only the selected picocli subcommand | `--help` 1.44 s to 0.74 s (seven alternating runs). A class-loading log had shown a 0.7 s gap inside picocli |
| Serial collector and C1 only | `lookup` 3.9 s to 2.7 s |
| Strip signatures and extract native libraries when packaging | Mirror 7.8 s to 6.6 s; within noise for commands |
| AOT cache for commands | `lookup` 2.5 s to 2.1 s, with overlapping ranges |
| Separate caches for commands and nodes | `lookup` 2.8 s with its own 61 MB cache, 3.3 s with the 101 MB node cache |

## Rejected, and wrong guesses

- **A cache for `mirror run`.** It saves a fifth of the time to the first answer and of the warm-up CPU, but
  adds 51 MiB of RSS, and a mirror with 1/16 of 60M records already has 491 MiB. Later measurements under fleet load
  reversed this, with a smaller cache: see [small-mirror.md](small-mirror.md).
- **A cache for `--help`.** It is slower, 0.98 s against 0.66 s, because the JVM loads all 7,000 cached classes.
- **The cache was expected to remove most of the start-up.** It saves parsing and linking, but static
  initialisers still run: Jackson, the TLS providers and foreign-function linking. It also left out picocli's
  classes.
- **`-XX:ArchiveRelocationMode=0`.** It turns 40 MiB of the cache from anonymous into file-backed pages, which
  many JVMs on one host can share, but RSS is unchanged and the cache loses address randomisation.
- **`-XX:-AOTReplayTraining`.** C2 took half of a cached mirror's first 8 s, so the recorded profiles looked like
  a cost. Without them the first answer came no sooner, and 20,000 requests took 10.9–12.4 s of CPU instead of
  9.4–9.6 s.
- **Collector options for a mirror** save no time: on one core the JVM already selects the serial collector.
  They only bound memory.

Not tried: keeping Bouncy Castle's JCA provider from loading during TLS set-up (about 0.12 s), and a native image.

## Each change, in release 0.4.0 or earlier

Command: `scripts/package && scripts/bench-startup 3`. Temurin 25.0.3 on a **busy** 32-core virtual machine
(load average 45 to 70), so compare the columns and not the absolute times. Each cell is the median and
range of three alternating runs. The cluster has 20,000 records and uses TLS on loopback.

| | JVM defaults | + launcher options | + stripped jars | + AOT cache |
|---|---|---|---|---|
| `--help`, s | 0.80 (0.75–0.81) | 0.54 (0.54–0.69) | **0.66** (0.60–0.69) | 0.98 (0.88–1.01) |
| `lookup`, s | 3.9 (2.7–3.9) | 2.7 (2.2–2.9) | 2.5 (2.3–2.5) | **2.1** (1.6–2.4) |
| `write`, s | 3.0 (3.0–3.3) | 2.0 (2.0–3.0) | 3.0 (2.0–3.0) | **2.0** (2.0–2.0) |
| `mirror run` to its first answer, s | 7.4 (7.2–8.3) | 7.8 (7.3–7.8) | 6.6 (6.4–7.1) | **5.2** (5.1–5.3) |
| Its CPU time after 20,000 requests, s | 12.6 (11.7–14.0) | 13.1 (11.9–13.4) | 12.3 (11.8–12.5) | **9.8** (9.8–10.4) |
| Its peak RSS, MiB | 188 (185–189) | 191 (189–194) | 192 (187–194) | **243** (242–243) |

Bold is the variant that the package selects; `./finchpost` in a checkout is the second column. The mirror
restarts on its existing store, pinned to one core. Seven of its 240,000 requests got status 503. `write`
ends at a signature, so its time moves in steps of one second.

| Change | What it is |
|---|---|
| Launcher options | `scripts/launch`: the serial collector; only the C1 compiler for short commands; a 256 MiB heap for a mirror |
| Stripped jars | No jar signatures, and native libraries that are already extracted |
| AOT cache | Classes and method profiles that `scripts/package` records, on the package's runtime |

The mirror's rows were measured with the origin's 101 MB cache. The package gives a mirror its own, of 65 MB.

### A mirror's first minutes at peak

`experiments/small-mirror/run PACKAGE DIRECTORY CORE 240` restarts a mirror on one core, with 1/16 of 400,000 records in 2^18 buckets.
It gets 280 lookups a second, 80 of them on new TLS connections, during 300 edits/s. One run, at a load average above 100:

| Fetched at the restart | CPU, start included | Of it compilers | Own shard's p50 and p99 | GC pauses | Peak RSS |
|---|---|---|---|---|---|
| 0.3 MB | 55% | 13% | 3.2 ms, 36 ms | 203 of 10 ms on average; no full collection | 416 MiB |

With a full-size top tree and 260 MiB of data, through seeding and an overload, a packaged mirror's memory peaks at 425 MiB without
page cache, and at 495 MiB with its mapped files. The same difference puts a [full-size shard](../docs/performance/storage.md) at about 450 MiB, by projection.
[journal/small-mirror.md](small-mirror.md) compares JVM options.
