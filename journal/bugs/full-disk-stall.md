# On a full disk, a mirror stopped at the next directory change

- **Found by** an independent tester of mirrors, a model.
- **Symptom.** Its version froze until space was freed, and audits marked it offline.
- **Cause.** The quota check threw on the closed store, which the applier treated as a gap. The resynchronisation then had to store the directory before it published.
- **Fix.** The quota check keeps its last limit while the store is closed. A resynchronisation whose store fails fetches the directory into memory.
- **Cost.** Each such resynchronisation downloads the whole directory.
- **Test.** `UnwritableStoreTest.quotaCheckAndSplitKeepTheAssignedShards` and `mirrorFollowsTheDirectoryAndForwardsUntilItsStoreOpens`.
