# A kill during the rewrite of the saved top tree lost the saved version

- **Found by** an independent tester of the core, a model.
- **Symptom.** With the origin lost, a mirror that was killed during its first save served version 16 instead of 34, and `restore` could not recover an acknowledged write.
- **Cause.** The rewrite truncated the records of `top-tree` before it overwrote the bucket hashes.
- **Fix.** Only hashes that a record covers are changed. One write then replaces the records, and the truncation is last. A new version is appended. A temporary file was rejected, because it needs free space.
- **Cost.** The first save after a start reads the file and makes one write per recorded hash. The format is unchanged. A power loss needed [another fix](power-loss-loses-saved-version.md).
- **Test.** `VersionFileTest.crashDuringTheFirstSaveKeepsTheSavedVersion` and `crashDuringCompactionKeepsTheSavedVersion`.
