# A node without a majority signed time from a slewed clock

**Found by** an independent tester of the consensus fixes, a model.

**Symptom.** Read in the code, and shown with injected clocks: after 300 s of a slew of 8.3%, proofs lagged by 25 s. A real slew changes the whole machine's clock, so it was not tried.

**Cause.** The kernel slews the wall and the monotonic clock alike. The holdover allowed for that only if the clock had been ahead.

**Fix.** The holdover also measures `CLOCK_MONOTONIC_RAW`. If that clock is slow too, as with a faulty oscillator or libfaketime, every reading of an isolated node equals that of a
correct node at an earlier time, so no rule can tell the two apart.

**Rejected.** Always adding the largest slew would end all reads after 270 s instead of 300 s in every loss of the majority.

**Cost.** One more clock reading with each reading of cluster time; not measured.

**Tests.** `ClusterClockTest.holdoverBoundsThePresentWhenACorrectClockStartsToBeSlewed`.
