# A follower's stalled disk kept a rebooted peer at the vote gate

**Found by** an independent tester of the consensus fixes, a model.

**Symptom.** With one follower's file system frozen and the other rebooted, no write was acknowledged in 60 s. Release 0.5.0 recovered.

**Cause.** The first form of [the fix for unreachable watermarks](unreachable-watermark.md) failed every report whose last entry was unflushed.

**Fix.** A node that does not lead reports its last flushed entry at once: it has acknowledged nothing later, and can commit nothing.

**Cost.** None.

**Tests.** `StalledDiskTest.rebootedFollowerRejoinsWhileTheOtherFollowersLogStalls`.
