# After a restart of Ratis within a node, the vote gate forgot its acknowledgements

**Found by** an independent tester of the consensus fixes, a model.

**Symptom.** Read in the code, then shown on three nodes in one process; not tried on separate processes. A follower whose segments were lost at that restart helped to elect a leader without an acknowledged entry.

**Cause.** `LogRecovery` may discard damaged segments because the gate bounds all earlier replies. The gate kept the watermark of the process's start, so it did not bound those sent since.

**Fix.** Each start of Ratis raises the watermark to the recorded replies, as a new process does from the restart marker.

**Cost.** Such a node votes again only for a log that has all that it acknowledged.

**Tests.** `ServerRestartTest.nodeThatLostItsLogElectsNoPeerThatLacksAnAcknowledgedEntry`.
