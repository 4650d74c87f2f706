# A restarted origin node adopted a paused node's clock

**Found by** an independent tester of the core, a model.

**Symptom.** One of three nodes was down, the second was paused for 320 s with both of its clocks, and the third restarted meanwhile. The two then dated versions and time proofs 320 s in the past,
and a client with a correct clock accepted a root of age 343 s.

**Cause.** An [earlier median breaks a tie](paused-leader-clock-moves-cluster-time.md) between two clocks, and only a peer that had one of its own could contest the result. The restarted node had none.
So the paused node chose its own clock, and the restarted one adopted that choice.

**Fix.** A pause can only delay a node's earlier median, so another node's median disproves a clock that is behind it, and never one that is ahead. A node adopts no median that is behind its wall clock,
and a clock that is ahead contests the result until its own node's median disproves it.

**Cost.** With one of three nodes down, a node that restarts with a clock over 2 s fast stops the signing until that clock is corrected or the third node returns. Its peer sees the same samples as after a pause of its own.
A fast clock whose node has had no majority for over 3 s delays the signing by one more sample, 0.5 s (not measured).

**Rejected.** Exempting a clock that three nodes had outvoted before. The restart can have corrected it.

**Tests.** `ClusterClockTest.pausedNodeSetsNoClusterTimeUntilTheThirdReturns` runs two clocks against each other. Three earlier cases expected a fast clock without a median to lose, which is this bug.
They now supply the median that such a node reports, and assert the same times.

With the tester's pause of 320 s, both nodes now report that they have no cluster time, and the client accepts nothing.
