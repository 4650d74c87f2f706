# One wrong origin clock made a client refuse its own correct clock

**Found by** the random fault schedule with seed 3105, run by a developer, a model.

**Symptom.** A new client could reach one origin node, which had no majority and a clock 10 minutes slow. The lookup failed, although the root was fresh.

**Cause.** Without a signer, a client that never had a proof needs a `Date` header that agrees with its clock. Origin nodes took it from their wall clock.

**Fix.** They take it from their last cluster time, carried forward by the larger of the wall and monotonic time elapsed. A mirror, and an origin node that has had no cluster time, still use the wall clock.
So does one whose wall clock agrees with that time: an independent tester of the first form, a model, showed that it corrected a repaired clock twice.

**Rejected.** The estimate by which the node expires roots: after a restart it begins at a replayed timestamp.

**Cost.** None measured. A step forward without a majority still moves the header, because it looks like a suspension.

**Tests.** `OriginFaultTest.leaderWithAClockTenMinutesFastMovesNeitherRootsNorTimeProofs`; `ClusterClockTest.correctedWallClockIgnoresReplayedTimesAndSetBacksButFollowsASuspension`.

**Independent check,** by a model that did not write the change. That `ClusterClockTest` case fails with the plain wall clock, and
`slowWallClockThatIsCorrectedWithoutAMajorityIsNotCorrectedAgain` fails with the first form (6f16aed2 reverted), each by 10 minutes.
