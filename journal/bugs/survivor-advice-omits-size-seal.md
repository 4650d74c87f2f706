# `restore` could name only a lossy option for a complete survivor

**Found by** a reader of the code, and reproduced by an independent tester of the operator's tools; both are models.

**Symptom.** The last version was sealed for its size, 1 ms after the time in "If the old origin signed nothing after TIME". The restart therefore seemed ruled out,
and the message's only other option discarded acknowledged writes.

**Cause.** A seal by size has no log entry, so the time is that of the last explicit seal.

**Fix.** The message also names `--recovery`, which replays the log. The time stays: another leader's seal by size has the same timestamp for other writes,
so naming the later one could advise a second history.

**Cost.** That operator recovers with new keys instead of restarting. **Test.** `RestoreTest`, the case of a lagging survivor.
