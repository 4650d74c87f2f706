# A partial mirror's newer saved root kept a takedown from a full mirror

- **Found by** an independent tester of the mirror fixes, a model. It is a regression of [this attempt](saved-root-replaces-complete-version.md).
- **Symptom.** In an origin outage, three restarted mirrors stayed at versions 144, 151 and 156. The first showed a review 186 s after its takedown in version 148.
- **Cause.** Only the newest root was tried, and its dry run always failed, because no node had one changed bucket.
- **Fix.** The dry run is removed. A root whose top tree no node supplied still blocked the older ones, so after 20 s `SavedRootDetector` selects another announced root.
- **Cost.** A changed bucket that no reachable node has gets 429 again.
- **Tests.** `SavedRootTakedownTest.takedownIsServedAlthoughNoPeerHasEveryChangedBucket`, `SynchronizerTest.stalledMirrorMovesToAnOlderRootWhileTheNewestIsUnavailable`.
