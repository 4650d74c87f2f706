# A restore reverted a mirror's quota

**Found by** an independent tester, a model.

**Symptom.** A mirror that had lowered its quota after the backup was assigned shards that did not fit.

**Cause.** Quotas are not replicated to mirrors, and a mirror sent its statement only after a local change.

**Fix.** A mirror also sends it at each new key epoch, which every restore starts.

**Cost.** One statement per mirror after each key rotation. `enrolment.json` then has a `key_epoch`.

**Test.** `RestoreTest.purgeRequestAndMirrorQuotaSinceTheBackupAreKept`.
