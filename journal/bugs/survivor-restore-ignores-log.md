# A restore from a survivor's store ignored its log

**Found by** an independent tester of the operator's tools, a model.

**Symptom.** After a bulk write, a restore from the acknowledging node's `data/store` exited 0 without about 5,000 of 9,000
acknowledged records.

**Cause.** A store trails its log by design, and `restore` read only the store.

**Fix.** `SurvivorLog` reads the log beside the store. `restore` refuses, also with `--accept-data-loss`, while the log has a
write, an operator command or a gap after the recovered version. The error names the procedure that loses nothing: empty peers and
`override-gate`. The log is not replayed, because its last entries can be uncommitted.

**Cost.** Giving up such writes needs `--discard-after-version`.

**Test.** `RestoreTest.survivorWhoseLogIsAheadIsRestoredOnlyIfMirrorsSupplyThoseWrites`.
