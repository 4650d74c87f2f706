# A key rotation on a full disk was never saved

- **Found by** an independent tester of the mirror fixes, a model.
- **Symptom.** After space was freed and the mirror restarted in an origin outage, it ignored its saved version, and `restore` could not use it.
- **Cause.** `TrustChainStore` logged the failed write of `trust.json` and never repeated it.
- **Fix.** The sync thread repeats the write at each tick until it succeeds.
- **Cost.** Five attempts a second while the write fails.
- **Test.** `SynchronizerTest.trustChainIsSavedOnceTheDiskAcceptsWritesAgain`.
