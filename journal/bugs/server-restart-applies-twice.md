# A restart of Ratis within a node applied unsealed entries twice

**Found by** an independent tester of the consensus fixes, a model.

**Symptom.** Read in the code, then shown on three nodes in one process; not tried on separate processes. A follower had one entry twice.

**Cause.** A node restarts Ratis after a refused checkpoint, or when it loses its leader while joining. Ratis replays from the state's position, which is that of the last seal,
although the state in memory has the later entries too. The node could then sign a different version.

**Fix.** `ExclusiveState` skips entries that the state has received since it was loaded or replaced.

**Cost.** None measured; one comparison per entry.

**Tests.** `ServerRestartTest.unsealedEntryIsAppliedOnce`.
