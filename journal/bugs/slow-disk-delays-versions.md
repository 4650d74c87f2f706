# A mirror on a slow disk fell more than a minute behind

- **Found by** a model that read the code. A developer, also a model, then showed it on separate processes.
- **Symptom.** With 4 s per write to the store, a mirror answered 98 versions behind after 110 s, and the lag still grew.
- **Cause.** `RootDeadline` bounds the lag of the feed. Nothing bounded that of `VersionApplier`, except the 120 retained versions.
- **Fix.** After trailing the released root for 20 s, it publishes the waiting versions from their summaries, and stores the deltas afterwards, 8 versions per commit. The lag then peaked at 34 versions; with a limit of 30 s, at 47. We did not resynchronise instead, because that needs a source and discards deltas of which this may be the last copy.
- **Cost.** Buckets whose deltas wait are forwarded. A single commit that never ends still stops the mirror at its version.
- **Test.** `SynchronizerTest.slowStoreDelaysNoVersionForAMinuteAndLosesNoDelta`.
