# A second archive, or one compromised node, made versions count as archived

**Found by** an independent tester of the archive, a model, by reading.

**Symptom.** With two archives on one credential, no node noticed that one had stopped. One node's forged entries were stored, and reported as archived.

**Cause.** Nodes kept the furthest position that any archiver or peer reported. The archiver took entries from one node unchecked.

**Fix.** Reports name their archive, and a node counts what all archives of the credential have. From peers it takes what a majority has.
The archiver stores a batch once a second node returns the same digest. See [the design](../archive-identity.md), also for what remains.

**Cost.** One more round trip per batch, whose effect on the lag was not measured. A range that only one node of a reachable majority retains now causes a gap and a new base.
A node that the archiver cannot reach warns unless a majority knows the position.

**Tests.** `ArchiverTest.stoppedArchiverIsNoticedBesideASecondOneWithItsCredential` and `entriesThatOnlyOneNodeReportsAreNotStored`, both formerly expected failures; `lastSurvivorSuppliesItsEntriesAlone`; `ArchiveTrackerTest.onePeerCannotAdvanceTheProgress`.
