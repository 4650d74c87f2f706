# A pause that both of a leader's clocks missed backdated versions

**Found by** an independent tester of the consensus fixes, a model.

**Symptom.** With two of three nodes up, two pauses of 10 s left versions and time proofs 20 s in the past.

**Cause.** Each node compared both clocks with its own extrapolation, and concluded that the other had stepped.

**Fix.** A node has no cluster time while half of the samples disagree with its choice and report a median that agrees with their own clock. Each keeps reporting its
choice, so that neither adopts the other's.

**Cost.** Nothing is signed until the clock is corrected or the third node returns. Until its next samples, about 1 s, a resumed node cannot know of the pause.

**Tests.** `ClusterClockTest.twoNodesThatEachBlameTheOthersClockGiveNoTime`.
