# A rewrite of the saved top tree could lose it on a full disk

- **Found by** an independent tester of the mirror fixes, a model, as a lead.
- **Symptom.** After a restart on a full disk, `top-tree` was truncated and rewritten repeatedly. No loss was observed on a running mirror.
- **Cause.** The rewrite truncated the file first, so another writer could take its blocks.
- **Fix.** The file is extended or shortened to its final size, and then overwritten. A copy-on-write file system can still refuse that.
- **Cost.** None measured.
- **Test.** `VersionFileTest.rewriteNeverReleasesTheSpaceOfTheBucketHashes`.
