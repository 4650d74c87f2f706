# A mirror that started on a full disk served nothing

- **Found by** the project's developers, who are models, and listed as a limit.
- **Symptom.** It did not even forward until its store opened.
- **Cause.** Publishing a version needed an open store.
- **Fix.** `MerkleStore.openDeferred` gives a store that appears empty, and opens like one whose write has failed.
- **Cost.** Until then, the mirror forwards lookups for the records on its disk too.
- **Test.** `UnwritableStoreTest.mirrorFollowsTheDirectoryAndForwardsUntilItsStoreOpens`.
