# The baseline

The baseline is `cd4a068f82599c1097274534b991cb06b0cb569d` (tag `baseline`). Its figures were measured
afterwards, in three runs that alternated with the candidate `a074a616086ce5e7e86ace1f9e2f0682e4df1e8c`, on a
quiet 32-vCPU AMD EPYC virtual machine.

```sh
# Baseline
./finchpost bench network --json --no-peers --mirrors 160 --mirror-coverage 0.25 --records 30000 \
  --rate 1000 --clients 2000 --warmup 50 --duration 20
# Candidate: the same faulty fleet, then the fleet without faults and the central API
./finchpost bench network --json --warmup 50 --duration 20
```

Every run, in execution order:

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

**The third run of each commit failed, and we have not found the cause.** The baseline made 71 attempts
per lookup and received 252,472 unavailable responses. The candidate recorded no attempts, connections or
bytes, so its 40.1% means only "not counted as failed" and is an upper bound. Its write p99 was 10.6 s.
The two comparisons that followed in that run completed, with p99s of 182 ms and 458 ms.

The failures were consecutive, but host contention is not established: the vCPUs waited for the host for
172, 233, 20, 148, 256 and 148 s in total, in the table's order. To see whether the
fleet's layout was the cause, we ran seed 341038 once more, at `2bea663` on another machine: every lookup
succeeded, with a p99 of 154 ms. That does not explain the failure, which stays in the figures. Zero attempts
suggest that the generator's JVM stalled, as a process with many mirrors once did on class loading in virtual
threads; that is a guess.
