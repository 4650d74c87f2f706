# Measuring an overload

## The problem

`bench overload` confined the mirrors to one processor at a fixed load, and reported a p99. It could not say which share of the capacity was still delivered, and it never looked at operators.
A prototype that did showed release 0.6.0 answering 8% of its capacity within 1 s at eight times that capacity.

The roofline is a ratio of 1 with one attempt per lookup. It is lower where the refusals and their handshakes share the uplink.

## Decisions

| Question | Choice | Why not otherwise |
|---|---|---|
| An overload that one generator can offer | Uplinks of 1 or 2 Mbit/s | Eight mirrors of 40 Mbit/s would need 27,000 lookups/s. A page takes 50 to 100 ms on such a link, so queues are coarser than on a real one |
| A processor that one generator can overload | All mirrors and shields on one processor, with busy loops beside them | A whole core serves too much. An interpreted JVM would slow Java but not TLS, and so make handshakes look cheap. A cgroup needs privileges |
| The capacity of that processor | The best of four closed loops, or any later stage's better rate | An open-loop ramp ends in the collapse that is to be measured |
| A population in which each browser makes few lookups | An idle browser skips ahead to one lookup per 6.7 s, the reference's mean | See below |
| Seeding | Without limits; the nodes then restart with them | 20 MB for each mirror would take minutes |
| Answers of origin nodes | No goodput | Their uplinks are no part of the capacity |
| Attempts after a stage's end | Charged to that stage | A retry storm outlasts its cause |

**The population.** A real overload comes from more browsers, so per-client backoffs and retry budgets help little. Eight times the capacity at 6.7 s per lookup needs 54 browsers per lookup/s of capacity.
The first plan was several generator processes, to get past 20,000 descriptors. But a new browser cost 35 KB, three times a lookup, so starting that many takes three minutes of the full uplink
at any scale. Skipping each browser's idle time gives its timers the real intervals instead. It cannot skip while another of its lookups is pending, and `overlap_share` reports how often that happened.
A high share flatters a circuit breaker that a client's lookups share.

## Mistakes

- Starting the browsers at the normal rate of 40% overloaded the uplinks before the first stage. They now start at 30%.
- A ratio of all answers within 10 s came to 1.9, because lookups of a 12 s stage were answered after it. `success_ratio` replaced it.
- A short stage flatters the first multiple: the uplink's burst allowance and the unspent retry budgets gave the old rules 0.79 in 12 s, although the median wait was over 3 s by then.
- On four cores the optimising compiler took more than the generator's event loop. The small form turns it off.
- The calibration followed a warm-up of 1,500 lookups, and found 66 lookups/s where a later stage served 222. Twice that was no overload. The warm-up now offers 2,000 a second for 30 s.
  That suffices for four mirrors, but not for the default eight on a busy machine: 83 against 317. That run's 8x stage was thus twice the real capacity, with a goodput of 0.44, 3.7 attempts, and 1 of 253 operator requests failed.
- The calibration's skipped arrivals passed through the generator's throttle, which reported a stall.

## The old rules

Commit `225869e8` has this benchmark with the admission rules and the selection policy of release 0.6.0; its clients already have the region prior. The small form, one run per row, on four cores of a shared machine.
**The generator did not keep up with the retries,** so only the first multiple describes the fleet, and the later ones understate its goodput and its attempts.

| Rules | Multiple | Timely goodput | Attempts; at the origin | Recovery | Generator's delay | Failed scrapes and writes, whole run |
|---|---|---|---|---|---|---|
| Old, 43 lookups/s | 2 | 0.65 | 11.5; 1.8 | 9 s | 0.4 s | 57 of 96, and 5 audits |
| | 4; 8 | 0.37; 0.15 | 14.4; 2.7 at 4 | Over 12 s | 6 to 9 s | |
| Fair queueing and the old policy (`c929e7ba`), two shields, 64 lookups/s | 2 | 0.76 | 14.4; 2.5 | 8 s | 15 ms | 0 of 112, and no audit |
| | 4; 8 | 0.32; 0.15 | 14.5; 2.3 at 4 | Over 12 s | 7 to 9 s | |

A trial limited by processors (79 lookups/s, old rules, before the region prior) gave 0.32 at twice the capacity, with 9.6 attempts per lookup and a generator's delay of 42 ms. In that run, 47 of 68 operator requests failed, and 2 of 4 mirrors were marked offline.

So the server's half protects operators, but cannot lower the attempts: those are the clients' decision.
