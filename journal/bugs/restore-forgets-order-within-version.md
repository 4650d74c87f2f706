# A restore from mirrors forgot which takedown followed a worker's delete

**Found by** `RestoreModelTest`, which failed on a new table that no restore from mirrors carries.

**Cause.** Log format 6 records a takedown that follows another edit of its record within one version, so that a condition on that version does not lift it. Mirrors lack that table.
The restore refused conditions on earlier versions, but accepted one on the recovered version itself. That was read from the code; no such takedown was lifted in a run.

**Fix.** Conditions on the recovered version are refused too, and the model lists the table as one that mirrors lack.

**Cost.** Output of `diff` or `revert` from exactly that version must be printed again.

**Test.** `RestoreTest.putThatWasPlannedBeforeATakedownIsRefusedAfterARestoreFromAMirror`.
