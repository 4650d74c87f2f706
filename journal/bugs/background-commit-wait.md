# A reader could overtake a background commit

- **Found by** a model that read the code. Only the test below has shown it.
- **Symptom.** `waitForBackgroundCommit` returned early while the next commit was also waiting, so an admin read could be stale.
- **Cause.** `MerkleStore` cleared its reference before the wait.
- **Fix.** It is cleared afterwards.
- **Cost.** None.
- **Test.** `MerkleStoreTest.readerWaitsForABackgroundCommitThatTheNextCommitAlsoAwaits`.
