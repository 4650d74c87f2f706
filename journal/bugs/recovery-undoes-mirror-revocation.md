# `restore --recovery` listed a revoked mirror again

**Found by** an independent tester of the recovery, a model.

**Symptom.** A mirror was revoked after the backup, and another offered that version. The recovery asked only for its usual confirmation, and undid the revocation.

**Cause.** It compared later offers with the store by the data tree's root alone. Revocations, delistings, enrolments and purge requests are in the directory tree.

**Fix.** It compares both roots. The error for a `--min-version` above the backup's version now also says how to proceed.
An offer with equal roots cannot satisfy that option, because the thief can have signed it to hide a takedown.

**Cost.** An audit result that changes a mirror's status after the backup also requires `--discard-after-version`, or other evidence.

**Test.** `RestoreTest.keyRecoveryDropsAMirrorRevocationOnlyExplicitly`.
