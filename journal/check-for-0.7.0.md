# The fault schedules, mutants and upgrade for release 0.7.0

The tester had written none of the features, but wrote the fixes below. The first seeds, 7100 and 7200, were fixed beforehand. Other work saturated the machine:
the load average was 33 to 174 in the first pass and 61 to 388 in the second, on 22 cores. So `run-schedules` ran a few of its twelve clusters at a time, mostly with the JVM's first compiler only.

## Schedules

| Commit | Cluster | Seed | History | Result |
|---|---|---|--:|---|
| `48f484d3` | `full-5`, every scenario of its kind | 7106 | 3,915 s | Passed |
| | `shields-3` | 7103 | 396 s | **Failed:** 6 stale answers, caused by [the harness](bugs/time-jump-not-atomic.md) |
| | `random-3` | 7105 | 3 minutes | Stopped to free processors; no verdict |
| | `random-3` | 7105 | 1,264 s | **Failed:** 1 such answer, and [a lookup that gave up](bugs/search-ends-within-one-interruption.md). Both fixed |
| `2f02cacf` | `full-3` | 7200 | 1,332 s | Passed |
| | `archive-3`, `archive-5` | 7202, 7208 | 547 s, 494 s | Passed |
| | `shields-3`, `shields-5` | 7203, 7209 | 416 s, 481 s | Passed |
| | `partial-5` | 7207 | 1,249 s | **Failed:** [a client stayed on the origin](bugs/client-stays-on-origin-beside-silent-mirrors.md). Fixed |
| | `random-5` | 7211 | 1,185 s | **Failed:** one lookup timed out. **Open** |
| `6784d62a` | `block-page` and `interrupted-mirror`, repeated | 7300 | 381 s | Passed. No wait exceeded 4.2 s, so it hardly reached the new rule |
| | `expiry-3` | 7204 | 337 s | Passed |
| `990bcd3b` | `partial-3`, `partial-5` | 7401, 7407 | 591 s, 637 s | Passed |
| | `shields-3` | 7403 | 313 s | Passed |
| | `expiry-5` | 7410 | 357 s | Passed |
| | `random-5` | 7411 | 626 s | Passed |
| | `block-page` 10 times, `hidden-honest-mirror` 6, `interrupted-mirror` 5, `busy-region` 5; 5 origin nodes, partial mirrors | 7500 | 582 s | Passed. No wait after a block page exceeded 4.4 s, so it hardly reached the new rule either |

The rows from `6784d62a` on include the later changes to the feed and the client's policy. A second tester ran the six clusters at `990bcd3b` together, with seeds fixed beforehand and both compilers, at a load average of about 90.
The partial and random ones were limited to 570 s, half the length of the failed runs, and drew other scenarios. No failed seed was repeated, so these runs do not settle the open failure.

**The open failure.** The origin was down, 1,399 mirrors answered 503, and the honest one refused its first request. A Java client had no answer after 60 s. It sent only two time requests,
so it probably never verified that mirror's answer. The history lacks the single attempts. The simulator finds the mirror within 31 s on 108 of 108 seeds, and four real clients in the same
steps reached it too. The process also ran up to 47 other devices, at a load of 120, but nothing shows that this was the cause.

The checker's test of refused writes is quadratic, and checking `full-5` took about 6 minutes.

## Mutants

46 of 123 ran: the 40 that are new since 0.6.0, the four earlier survivors, and two others. All are caught.

| Mutant | Result |
|---|---|
| `ts-paused-writer` | Survived twice. A hedge after the pause stored a newer version, which hid the overwritten one; and a background write shifted the pause. The scenario gained an isolated holder, and the driver counts within one update. Then caught |
| `ts-key-epoch-check` | Caught, unchanged, in one run |
| `election-recount` | `StaleWinnerTest` now stalls a real server's election thread, and catches it |
| `flush-before-reply` | `UnguardedRatisTest` catches it on a real server |

No multi-process schedule was found for the last two. For the second, `OrderedAppends` now also serialises a repeated batch.

## Ratis's endless retry

After a refused truncation, Ratis has already evicted the entry, and retries an unapplied one forever. `AtomicAppends` makes Ratis's own comparison with the commit index and the truncation one critical section,
so the product rejects such an append first. Two cases of `AtomicAppendsTest` now show that with the committed entry unapplied, one of them for a leader that lacks it.
By reading, a follower raises its commit index outside that lock, so a race remains for a leader that an override of the vote gate has elected. The node is then stopping anyway, and its close times out after 30 s.

## The upgrade from 0.6.0

| Commit | Result |
|---|---|
| `2f02cacf` | **Failed** after the last origin node's upgrade: the burst's `write` commands gave up on status 429. The load average was 300 to 370, pauses reached 0.6 s, and the term rose to 7 |
| `6bf87e21`, mostly on ten other cores | Passed: 45,177 lookups of the old client and 44,755 of the new, 44,900 edits, and none wrong, failed or unknown |

## The reproductions of earlier bugs

All 114 scripts that are not skipped hold at `be6218da`. Five needed a second run. Three imported values that now need `--allow-any-value`, which a copy of the launcher then added for every script, and one read a page that has moved.
The fifth got one 503 for a lost majority while it polled the origin, at a load of about 150; that was not traced.

## The independent checker

It shares no code with the product. At `6784d62a`, on 5 origin nodes for 240 s with 7 faults, it judged 18,823 answers and 32,528 acknowledged writes, and found no violation.
Its self-test detected 18 of 18 altered histories. Its writer sent an empty `Finchpost-Guards` header.

## Second reading

A tester who wrote none of these changes read their diffs. Only the first row was also executed.

| Change | Verdict |
|---|---|
| Probes after a silent mirror, `6784d62a` | The TypeScript port matches the Java line by line, and replays 200 recorded traces of the scenario (47,065 steps). With the rule disabled, the 100 traces with default parameters fail; the 100 with a browser's and all 23 shared vectors pass. So no committed test protected the port. The vector `mirrors refuse, and then are silent to probes` was added since, and fails without the rule. A mirror that is too overloaded to refuse within 5 s also counts as silent, which is unmeasured |
| Interrupted mirror, `1aee5c79` | The same rule in both languages |
| `SuspendableTransport` | The checker is as strict. No request now starts during a jump |
| `paused-state-holder` and its driver | Stricter: both earlier holders remain, and only the added one may fail |
| `AtomicAppendsTest` | Stricter |
| `RefreshTest`, 4 to 8 refreshes | As strict: an exact count, which follows the constant |
| `RequestLimitsTest` | The floods are as strict. **Weaker than in 0.6.0** for a shared address: one of 20 responses must have `Retry-After`, not all. That follows the design; distinct addresses keep the old assertion |
| `SynchronizerTest`, `55608374` | The same assertions on an **easier start**: no version is sealed while the fleet joins. A new test covers the resulting gap with one mirror, without its repair |
| Web tests in virtual time, `120dbbf3` and `7a6f04d0` | As strict, with added cases |
| The move to a nearer region, `19db6127` | **Weaker, and reverted** in `d7603e6b`. The real clients skipped a minute per lookup, which left only the simulated Java policy with a bound. They have their limits again, and [the fault](bugs/delayed-probe-keeps-a-neighbouring-region.md) that could fail them on an overloaded machine was fixed later |
