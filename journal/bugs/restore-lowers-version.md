# A second restore numbered versions below signed ones

**Found by** an independent tester of the operator's tools, a model.

**Symptom.** After a restore on a clock that was one hour fast, a second restore signed lower versions, which clients and running
mirrors rejected.

**Cause.** The next version came from the local clock alone.

**Fix.** The margin between version and timestamp is now the largest that the backup or an offer shows, and the time is at least
that of every offer. A recovery ignores offers, since a stolen key can sign any number.

**Cost.** None measured.

**Test.** `RestoreTest.nextVersionExceedsThoseOfAnEarlierRestoreOnAFastClock`.

**Independent check,** by a model that did not write the change. The test's lead was 1 hour for a time, and is the original 25 hours again.
