# Slow disks prevent an election

**Found by** an independent tester of the core, a model. Open; no fix has been tried.

**Symptom.** With 600 ms per fsync on one of two remaining nodes, or 350 ms on all three, no leader was elected in 90 s.

**Cause** (by reading). A round of votes needs three fsyncs, but ends after 0.5 to 1 s, and the next term discards a late vote.

**Tests.** The expected failure `KnownIssuesTest.majorityWithSlowDisksElectsALeader`, which delays the votes' replies.
