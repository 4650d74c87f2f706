# Discarding versions revived a revoked shield

**Found by** an independent tester of the archive, a model.

**Symptom.** A shield that was revoked after the recovered version signed again, and the new `client.json` listed delisted mirrors.

**Cause.** The directory was rolled back with the records, although the sources showed the revocation.

**Fix.** A restore compares its directory with the end of the archive, of the backup and of a survivor's log and, except in a recovery, with the mirrors' newest. A mirror that one of them lacks or delists starts delisted,
and is left out of `client.json`.

**Not adopted.** Removing those mirrors. The discard may be meant to undo an intruder's revocations, and `admin reinstate-mirror` is cheaper than a new enrolment.

**Cost.** With a discard across timelines, the newest base is extracted too. The time is not measured.

**Tests.** `RestoreTest.discardDoesNotReviveAMirrorWhoseRevocationASourceShows`.
