# A second `origin replace` undid the first

**Found by** an independent tester of the operator's tools, a model.

**Symptom.** Two commands waited for their new hosts at once. Both exited 0, but the second put back the node that the first had
removed.

**Cause.** The whole membership was planned before the unbounded wait, and set without a comparison.

**Fix.** The command plans again after the wait, and sends the members that it expects. The origin refuses a change from any
others. From log format 4, the leader compares and sets them atomically.

**Cost.** None measured.

**Test.** `NodeReplacementTest.planThatPredatesAnotherReplacementIsRefused` and
`ReplicationTest.changeFromAnOutdatedMembershipFails`.
