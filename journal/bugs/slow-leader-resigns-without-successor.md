# A slow leader resigned although no successor could be elected

**Found by** an independent tester of the fixes, a model. A regression of [the guard against a slow leader](slow-leader-disk-stops-writes.md).

**Symptom.** With 3.2 s per fsync on the leader and the link between its two followers cut, writes paused for 58 s instead of 10 s.

**Cause.** The leader knew only its own links, and took a fast majority for one that can elect.

**Fix.** A ping's reply lists the peers that its sender reaches. A majority counts as fast only if one of its members reaches all the others.

**Cost.** A few ids per ping. **Test.** `LeaderStallDetectorTest.slowLeaderStaysUnlessAPeerReachesAMajorityWithoutIt`.
