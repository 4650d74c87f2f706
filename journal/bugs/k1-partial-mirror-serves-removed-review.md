# A mirror served a removed review from an older version

- **Found by** an independent tester of recorded histories, a model.
- **Symptom.** With the origin down and a forging holder, a partial mirror served a review 114 s after it had activated the takedown.
- **Cause.** The fallback to an older version, and a full mirror's preference for a complete one, were bounded only by 32 versions and the root's 300 s. Without new versions, the window did not move.
- **Fix.** A version is served for at most 25 s after a later one is activated, by the monotonic clock. After a catch-up, that time is backdated by the signed timestamps.
- **Cost.** After those 25 s, a lookup whose bucket has no source fails.
- **Test.** `ReplicaTest.supersededVersionIsServedOnlyForTheFallbackDuration` and `versionBeforeALongGapIsNoFallback`.
