# A mirror left a complete version for one that no node could complete

- **Found by** an independent tester of the mirror fixes, a model. It is a regression of [this fix](bug-saved-root-is-not-followed.md).
- **Symptom.** With the origin down, a restarted full mirror moved from version 57 to a restarted partial mirror's version 61. Lookups of a company that had changed in a shard which that peer lacked then failed.
- **Cause.** The mirror followed any verified newer root, without checking that a source had the changed buckets.
- **Fix.** While its root is fresh, the mirror first fetches and verifies each of its stored buckets that has changed, and stores nothing. It moves only if all arrive within 10 s, and otherwise retries. The peers' shard lists cannot decide this, because a restarted mirror has no directory.
- **Cost.** Those buckets are transferred whole in each attempt, before the repair. An attempt delays the next version if the origin returns meanwhile. The mirror can serve its older version until that is 300 s old.
- **Open.** If the only source fails between the dry run and the repair, the changed buckets are unavailable until it returns. `RestartedMirrorTest.fullMirrorAnswersIfItsOnlySourceFailsAfterTheDryRun` is the expected failure. Two fixes were considered, and neither was built. Storing the records during the dry run destroys the complete version on disk if the source fails halfway. Staging them needs space for every changed bucket, which neither the heap nor the quota reserves.
- **Tests.** `SynchronizerTest.stalledMirrorMovesToARootOnlyWhenItsBucketsAreAvailable`, `RestartedMirrorTest.servedBucketsAreReplaceableOnlyIfAPeerHasEveryChangedOne`.
