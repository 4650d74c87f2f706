# One fast clock moved cluster time on all nodes

**Found by** an independent tester of the origin, a model.

**Symptom.** With the leader's clock slewed by 8.3%, version timestamps were 14 s ahead after 165 s, and stayed so after that node stopped.

**Cause.** The lower bound that keeps cluster time from decreasing advanced at 99% of the local monotonic clock, which a slew also changes. Seals copied it to every node.

**Fix.** `ClusterClock` keeps the bound as an excess over the median, and measures elapsed time by the median. The local clock only bridges a step. The holdover
for time proofs had the same assumption: it now adds what a slew can have removed from a clock that was ahead.

**Rejected.** A median of the members' monotonic intervals needs a new member in the clock report, which 0.5.0 rejects.

**Cost.** After a step of the median back by under 2 s, time stands still instead of running at 99%. A clock that was correct when the majority was lost, and
then runs over 500 ppm slow, still makes held-over proofs lag: the node has nothing to compare it with.

**Tests.** `ClusterClockTest.wrongLocalRateDoesNotMoveClusterTime` and `holdoverBoundsThePresentWhileAClockThatWasAheadIsSlewed`.
