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
