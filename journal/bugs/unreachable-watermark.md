# A watermark named an entry that no log had

**Found by** an independent tester of consensus, a model.

**Symptom.** After a follower's reboot and the leader's power loss, three running nodes elected no leader. [The vote gate's journal](../vote-gate.md) had left this case open.

**Cause.** The leader reported its last entry before the flush. The follower took it as its watermark, and passed that on to the restarted leader.

**Fix.** A leader's report waits up to 1 s for the flush of its last entry, and otherwise fails. The rules of the gate are unchanged, so its models are too.

**Rejected.** Reporting only the flushed prefix would need a new argument that the leader cannot later commit the rest with the rebooted node's forgotten acknowledgement.

**Cost.** A leader with a stalled disk counts as absent for a rebooted node.

**Tests.** `StalledDiskTest.nodeReportsNoEntryBeforeItsFlush` and `leaderIsElectedAfterAFollowersRebootAndTheLossOfTheLeadersUnflushedEntry`.
An independent tester, a model, found the first alone weaker than the original script, whose set-up waits for the report that no longer comes.
