# A mirror never followed a peer's takedown in a large company

- **Found by** an independent tester of the mirror fixes, a model. It is a regression of [this attempt](saved-root-replaces-complete-version.md).
- **Symptom.** In an origin outage, a restarted mirror showed a review 159 s after its takedown, and had downloaded 514 MB for it.
- **Cause.** The dry run fetched each changed bucket whole, gave up after 10 s, and kept no progress.
- **Fix.** The dry run is removed.
- **Cost.** A changed bucket that no reachable node has gets 429 again.
- **Test.** `SavedRootTakedownTest.takedownInALargeBucketTransfersOnlyTheDifference`.
