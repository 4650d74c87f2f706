# Slow disks prevented an election

**Found by** an independent tester of the core, a model.

**Symptom.** With 600 ms per fsync on one of two remaining nodes, or 350 ms on all three, no leader was elected in 90 s.

**Cause.** A round of votes needs three fsyncs, but ended after 0.5 to 1 s, and the next term discards a late vote.

**Fix.** `ElectionBackoff` derives the maximum election timeout from the number of terms since the last applied entry. Candidate, voters and the new
leader thus lengthen theirs together, without further state. A vote's call may take 3 s (was 2). The script acknowledged a write after 12, 23 and 54 s with
600, 900 and 1,400 ms on one disk, and after 11, 16 and 28 s with 350, 600 and 1,000 ms on all (one run each, polled every 5 s).

**Left open,** and [fixed later](../elections-on-slow-disks.md). Above 1.5 s per fsync, a vote outlasts `Acknowledgements.LIFETIME`. The vote gate's safety needs some lifetime, and a longer one lengthens the
gate's wait and would be unsafe beside nodes of 0.5.0.

**Rejected.** Replacing only Ratis's `DivisionProperties` left the test failing: a node that has been a candidate since its start uses separate settings.
Raising the minimum timeout too was not tried, because Ratis reads both limits without a lock.

**Cost.** After two terms without a commit, an election can start up to 8 s after the last contact, instead of 1 s. With 600 ms per fsync, a transfer of leadership [paused writes](../elections-on-slow-disks.md) for 14 to 19 s. The class depends on two private fields of Ratis; if they change, no node starts.

**Tests.** `ElectionBackoffTest`.
