# With two of three nodes up, a drifting node followed its own clock

**Found by** an independent tester of consensus, a model.

**Symptom.** With one node stopped and the leader's clock 8.3% slow, versions were dated 9.8 s behind after 120 s.

**Cause.** Of two disagreeing clocks, the one nearer to the last median counted. Each node extrapolated that median on its own clock, and so preferred itself.

**Fix.** A clock counts only if the other has left the last median faster than a slew can, or was the outlier of an earlier median. Otherwise there is no
cluster time. The rule also covers the middle two of four samples, which were averaged without a tolerance.

**Cost.** Two nodes whose clocks drift over 2 s apart sign nothing until the clocks agree or the third node returns. Neither can tell which of them drifts.

**Tests.** `ClusterClockTest.twoClocksThatDriftApartGiveNoTimeUntilTheThirdReturns` and `clockThatWasTheOutlierOfThreeLosesAgainstTheRemainingOne`.
