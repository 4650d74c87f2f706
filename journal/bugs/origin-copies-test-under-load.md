# The test of the origin's ten copies failed on an overloaded machine

**Status:** fixed in the test. Its limit and its window are unchanged.

**Symptom.** `SynchronizerTest.fleetWithFaultyMirrorsGetsEveryEditWithinTenOriginCopies` measured 10.25 copies once, without pushes, with over 200 runnable threads on 32 cores.
Four diagnostic runs of that case at a load average of about 130 gave 6.4 to 6.7.

**Cause.** The origin bounds its cumulative egress: 6 slots and 2.5 fallback copies per version, and unused budget accumulates. The test measures 20 versions.
Mirrors that get no processor for 1.2 s become overdue, and can spend the set-up's budget within that window.

**Reproduction.** A copy of the test waited before it published the directory, and then held back the mirrors' feed responses. One run each:

| Longer set-up, s | Stall, s | Copies in the window | Since the first version |
|---|---|---|---|
| 0 | 0; 3 | 6.3; 8.6 | 5.4; 7.3 |
| 10 | 0; 1.5; 3 | 6.3; 6.7; **12.2** | 2.6; 2.1; 3.6 |

It needs both: silent slots save 7 copies per version during a slow set-up, and a stall spends them. The cumulative bound held. The original failure had no trace, so this is a sufficient cause, not a proven one.

**Not adopted.** Counting from the first version is less sensitive to that, but laxer: it gave 5.3 in a run whose window gave 6.5.

**Fix.** The saved budget is intended: it lets mirrors catch up after an outage. The test was wrong to let its set-up save an arbitrary amount, so it now seals only two versions before its mirrors have started.
With a set-up that was 10 s longer, at a load average of 60 to 90:

| Stall, s | Copies before | Copies after |
|---|---|---|
| 0 | 8.1 | 6.6 |
| 3 | 15.9, 11.1, 11.0 | 8.2, 8.4, 8.6 |
| 6 | 21.8, 21.5 | 8.5, 8.4 |

## A second failure: one missing delta

**Status:** fixed in the test. At a load average of 120, a mirror of the same test lacked version 31 of one shard, among 62 edits in order.

**Cause.** On a busy machine the 40 mirrors started up to 24 versions apart. A mirror whose upstreams started later skips the deltas that they lack after 4 s, and a real store repairs the difference
(`StoreRepairTest.missedDeltaIsRepaired`). The test's sink has no repair. A skip is not logged, and 12 traced runs on two cores had none, so this cause is inferred from the code.

**Change.** The origin seals no version until all mirrors have started, and the assertions are unchanged. `deltasThatPrecedeTheOnlyHoldersStartAreSkipped` produces the gap on purpose.
