# An uncommitted key rotation hid later writes from a recovery

**Found by** an independent tester of the recovery, a model, on three origin processes whose leader failed during `keys rotate`.

**Symptom.** A survivor's log ended in a rotation that was never committed. `restore --recovery` from it exited 0 without a later takedown that a mirror offered.

**Cause.** The replay added that key epoch, and only offers of the newest one counted. The origin had gone on signing in the previous one.

**Fix.** A recovery compares every offer from the key epoch of its last known committed version onwards. It also fetches offers before the replay,
because a `keys rotate --recovery` voids the earlier keys. A mirror that first answers after such a replay counts as offering no version, which requires `--min-key-epoch`.

**Cost.** Up to 20 s more if a mirror that the store lists is down. An offer by a key that was rotated out after that version can require `--discard-after-version`.

**Test.** `RestoreTest.uncommittedRotationInASurvivorsLogHidesNoLaterOffer`.
