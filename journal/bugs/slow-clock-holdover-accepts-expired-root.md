# A node with a disputed clock still signed time proofs

**Found by** an independent tester of the consensus fixes, a model.

**Symptom.** With two of three nodes up and one clock 8.3% slow, signing stopped, but that node signed proofs 27 s in the past. A client accepted a root of 322 s.

**Cause.** [The fix for drifting clocks](two-node-clock-drift.md) treated a disagreement like a lost majority, and held over on the local clock.

**Fix.** An unresolved disagreement ends the holdover.

**Rejected.** Signing the later of the two clocks would let one fast clock make clients reject fresh roots.

**Cost.** Both nodes refuse time proofs meanwhile, so clients use their fallback.

**Tests.** `ClusterClockTest.twoClocksThatDriftApartGiveNoTimeUntilTheThirdReturns`.
