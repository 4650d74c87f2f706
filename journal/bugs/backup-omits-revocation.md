# A backup omitted acknowledged revocations

**Found by** an independent tester of the operator's tools, a model.

**Symptom.** A mirror that was revoked just before `backup` was listed again after the restore.

**Cause.** A command is acknowledged when it is applied, but stored only by the next seal. The backup did not wait for that.

**Fix.** The node waits for the next version before it creates the checkpoint.

**Cost.** A backup starts up to one version interval later.

**Test.** `RevocationTest.backupHasARevocationThatWasAcknowledgedBeforeIt`.
