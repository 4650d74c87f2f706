# A missed key rotation kept a mirror from a peer's saved root

- **Found by** an independent tester of the mirror fixes, a model.
- **Symptom.** In an origin outage, a mirror that had missed a rotation and a takedown stayed at version 26, and served the removed review. Its restarted upstream served 36.
- **Cause.** A mirror fetched and adopted trust roots only for a manifest, and a restarted peer offers none. `SavedRootDetector` ignored roots of other key epochs.
- **Fix.** A mirror also fetches the trust roots for an announced root. A stalled mirror adopts them once that root verifies, which proves that the epoch is in use.
  It then cannot verify the missed manifests of the old epoch, so it rejoins the feed at a checkpoint.
- **Cost.** One more resynchronisation when the feed returns. After the adoption, saved roots of the old epoch are not followed, because they may be forged.
- **Test.** `SynchronizerTest.stalledMirrorsMoveToARootOfALaterKeyEpochAndRejoinTheFeed`, for a rotation and a recovery.
