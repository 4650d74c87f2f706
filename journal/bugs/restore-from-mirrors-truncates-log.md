# A restore from mirrors cut the log of roots back to the backup

**Found by** an independent tester of the log of roots, a model.

**Symptom.** Every version was recovered, but the origin served 20 of the 50 entries that it had published.

**Cause.** The log is metadata, and the roll-forward copied only the trees.

**Fix.** `RootLogRestorer` extends each key epoch's log to the largest checkpoint that a mirror proves, with its cosignatures. It copies no log from before a recovery, since the thief can have signed it.

**Cost.** One more request per mirror and key epoch. If no shield survives and the volunteers' copies start after the stored log's end, the log stays short.

**Tests.** `RestoreTest.mirrorsSupplyTheLogsOfRootsSinceTheBackup`.
