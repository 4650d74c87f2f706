# Lookups fail in the fault schedules although an honest node is serving

**Found by** the fault schedules of [the check for 0.6.0](../history-checker.md#the-check-for-060).

**Symptom.** Twelve lookups failed despite a witness, on a machine with a load of up to 400. Eleven were TypeScript's, whose devices share one thread.
Three failed after 15 s, behind a block page of 8 s. Seven reached the deadline of 60 s, and two got no time proof on a wrong clock.

**Cause.** Not established for these lookups. One mechanism is confirmed in the simulation: if a timer is 9 s late, a search whose nodes were all
unreachable ends without asking any again. `SelectionPolicy.advanceFinalRound` repeats only after a refusal.

**Diagnosis.** The start of both random schedules ran again on a less busy machine. The six failures within those parts did not recur, but a Java lookup failed
after 15 s and 647 attempts: 199 of its 200 mirrors refused connections, and the honest one showed a block page for 8 s from its first request.
The history does not show whether that mirror had recovered before the search ended. So lack of CPU may not explain everything.

**Fix.** The [health table](../health-table.md) excludes the time by which a timer is late from the search and its timeouts. Before a lookup fails, it also asks its best mirror once more. Whether that covers all twelve failures is not established.

**Test.** `SingleSearchTest.mirrorThatRecoversWhileTheTimersAreDelayedIsAskedAgain`.
