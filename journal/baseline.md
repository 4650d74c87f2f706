# The baseline

The baseline is `cd4a068f82599c1097274534b991cb06b0cb569d` (tag `baseline`). Its figures were measured
afterwards, in three series of three runs that alternated with a candidate, on a 32-vCPU AMD EPYC virtual machine
that ran nothing else.

```sh
# Baseline
./finchpost bench network --json --no-peers --mirrors 160 --mirror-coverage 0.25 --records 30000 \
  --rate 1000 --clients 2000 --warmup 50 --duration 20
# Candidate: the same faulty fleet, then the fleet without faults and the central API
./finchpost bench network --json --warmup 50 --duration 20
```

## Release 0.4.0 on a busy host

Its first three runs had a p99 of 165, 291 and 461 ms, with up to 36% CPU steal; the first also overlapped the end of a fault test. We suspected the
new probe budget, and ran one pair with the third run's seed. Release 0.3.0 gave 173 ms at about 17% steal, and 0.4.0 gave 221 ms at about 29%.
Their mirrors answered 104 and 103 lookups per CPU-second, half the usual number. A fourth run, at 1% steal, gave 148 ms.
So the host explains the misses, although one pair cannot exclude a small regression.

## The third series

The candidate is `8c9382248d46`. Every run, in execution order. No lookup failed, and no answer was wrong.

| Run | Seed | p50, ms | p99, ms | Warm p99, ms | Lookups per mirror CPU-second | Bytes per lookup | vCPU wait, s |
|---|---|---|---|---|---|---|---|
| Baseline 1 | 442567 | 95.1 | 486.3 | 451.1 | 113.1 | 12,310 | 58.1 |
| Candidate 1 | 400399 | 63.5 | 145.5 | 83.1 | 215.0 | 9,721 | 3.9 |
| Baseline 2 | 415831 | 128.7 | 521.5 | 518.3 | 115.3 | 11,750 | 2.8 |
| Candidate 2 | 829209 | 63.5 | 145.5 | 82.3 | 195.7 | 9,948 | 1.5 |
| Baseline 3 | 679989 | 146.3 | 585.5 | 563.1 | 113.6 | 12,970 | 2.7 |
| Candidate 3 | 365964 | 63.5 | 143.9 | 83.1 | 199.5 | 9,874 | 2.2 |

The median p99 is 0.28 of the baseline's. The load generators differ, as in the first series.

## The second series

The candidate is `5b9bc0bf081adb655e876218eedfb1a00e3c8c62`. Every run, in execution order; the last column is the
time that the vCPUs waited for the host's CPUs during the whole command:

| Run | Seed | p50, ms | p99, ms | Warm p99, ms | Success ratio | Lookups per mirror CPU-second | Bytes per lookup | vCPU wait, s |
|---|---|---|---|---|---|---|---|---|
| Baseline 1 | 610195 | 182.3 | 521.5 | 515.1 | 100% | 122.8 | 12,360 | 3.6 |
| Candidate 1 | 555272 | 63.5 | 150.3 | 85.9 | 100% | 192.7 | 10,390 | 3.4 |
| Baseline 2 | 831187 | 93.5 | 547.1 | 527.9 | 100% | 121.5 | 12,950 | 2.5 |
| Candidate 2 | 457329 | 63.9 | 157.5 | 89.5 | 100% | 176.2 | 10,070 | 9.1 |
| Baseline 3, **failed** | 545914 | null | null | null | **0%** | null | 48,280 | 317.9 |
| Candidate 3 | 56678 | 64.3 | 158.3 | 96.7 | 100% | 170.4 | 9,741 | 166.2 |

No run had a wrong answer. In each of the first two pairs the candidate's p99 is 0.29 of the baseline's; the load
generators differ, as in the first series.

The host had CPU contention during the third pair. The baseline made 164 attempts per lookup and received
1,182,261 unavailable responses. The candidate's vCPU wait was about half as long, in a command of twice the
duration, so this pair does not compare them under equal conditions.

**The cold p50 is higher than in the first series:** 126 to 127 ms, against 110 to 113 ms. [tail-latency.md](tail-latency.md#the-cold-median) has the cause.

## The first series

The candidate is `a074a616086ce5e7e86ace1f9e2f0682e4df1e8c`. Every run, in execution order:

| Run | Seed | p50, ms | p99, ms | Warm p99, ms | Success ratio | Lookups per mirror CPU-second | Bytes per lookup |
|---|---|---|---|---|---|---|---|
| Baseline 1 | 871230 | 81.9 | 486.3 | 415.9 | 100% | 131.9 | 11,570 |
| Candidate 1 | 321499 | 63.9 | 175.1 | 96.7 | 100% | 178.7 | 10,980 |
| Baseline 2 | 327064 | 151.1 | 505.5 | 489.5 | 100% | 122.9 | 11,700 |
| Candidate 2 | 626629 | 63.5 | 143.1 | 87.5 | 100% | 185.0 | 11,520 |
| Baseline 3, **failed** | 122149 | null | null | null | **0.015%** | null | 5,431 |
| Candidate 3, **failed** | 341038 | null | null | null | **40.1%** | 98.84 | 0 |

No run had a wrong answer. In the first two pairs the candidate's p99 is 0.36 and 0.28 of the baseline's.
The baseline's load generator had another ramp, with more new clients (see [fleet.md](fleet.md) and
[failover.md](failover.md)), so the difference is not the product's alone.

### The failed runs

The third run of each commit failed. The baseline made 71 attempts per lookup and received 252,472
unavailable responses. The candidate recorded no attempts, connections or bytes, and a write p99 of 10.6 s.
Its seed passed when repeated.

**We first guessed that the generator's virtual threads had stalled. The figures refute that.** No attempt
in 20 s needs a stall of 20 s, but the writer also runs on virtual threads, and its p99 was half of that. A
success is recorded only with a verified page, so 40.1% of the lookups were answered, and the mirrors
used nearly twice their usual CPU time.

**The zeros come from a forward step of the wall clock,** as when a virtual machine is suspended and resumed.
Waits were assigned to seconds by the monotonic clock and counters by the wall clock, so after a step the
counters fell outside the measured interval. We stepped the clock of every process during the warm-up:

```sh
experiments/clock-step/run 70 STEP_SECONDS ./finchpost bench network --json --no-peers --warmup 50 --duration 20 --seed 341038
```

| Step | Machine | Attempts, bytes per lookup | Success ratio | p99, ms | Write p99, ms |
|---|---|---|---|---|---|
| 40 s | Quiet | 0.36, 2,182 | 100% | 140 | 1,029 |
| 1,500 s | Quiet | **0, 0** | 100% | 153 | 1,006 |
| 400 s | Busy | **0, 0** | **97.1%** | null | 1,172 |
| 400 s, counters on the monotonic clock | Quiet | 1.40, 10,890 | 100% | 139 | 990 |

**We did not reproduce the 60% of failed lookups.** A step voids every client's time proof, and one of over
300 s expires every root until the next arrives: 2,047 attempts were refused for that in the last row. On a
quiet machine the network had recovered when the measurement began, about 20 s later. The busy run failed
only in its last 2 s, a minute after the step. A host that was also slow after it resumed would explain the
rest, and the baseline's failure just before, but we have no record of the host.

A benchmark now ends with an error if the wall clock steps by over 1 s or the generator stalls for 5 s. The
error has the time, the size, the run's figures and, for a stall, a thread dump. Our first dump used
`HotSpotDiagnosticMXBean.dumpThreads`, which crashed JDK 25.0.3 under load; it is now `Thread.print`.
