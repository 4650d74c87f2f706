# A member that missed a replacement could not copy the new leader's checkpoint

**Found by** an independent tester of the origin, a model.

**Symptom.** After a replacement and a compaction, the returning node logged "unknown member" ten times a second, and never became ready.

**Cause.** Addresses came only from log entries, which were compacted, and from reports, which a node with a restart marker does not request.

**Fix.** Each ping has its sender's id and address. It never replaces a known address.

**Rejected.** An address in the checkpoint offer would be rejected by 0.5.0, which ignores the content of a ping.

**Cost.** None measured.

**Tests.** `MissedReplacementTest.nodeElectsTheAddedMemberAndCatchesUpFromIt`.
