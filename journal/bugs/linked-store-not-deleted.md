# Replacing a linked store left its records on disk

- **Found by** a model that read the code. Only the test below has shown it.
- **Symptom.** If `store` was a symbolic link, its files outlived the store, and no purge reached them.
- **Cause.** `MerkleStore.destroy` deleted only the link.
- **Fix.** RocksDB first deletes its own files in the link's target.
- **Cost.** None. As before, the new store is a plain directory.
- **Test.** `MerkleStoreTest.destroyingALinkedStoreDeletesItsFilesAndNoOthers`.
