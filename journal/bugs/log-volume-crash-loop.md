# A node with `data/log` on its own volume deleted its store

**Found by** an independent tester of host faults, a model.

**Symptom.** At its first checkpoint the node deleted `data/store`, failed with `Invalid cross-device link`, and failed alike at
each start.

**Cause.** The download was in `data/log/transfer`, and was renamed only after the store had been deleted.

**Fix.** Checkpoints in transit are in `data/log.transfer`, beside the store. The store is deleted only once its successor is
`data/store.next`, and a start completes an interrupted replacement.

**Cost.** A node refuses to start if `data/store` itself is a mount point or a symbolic link.

**Test.** `DamagedCheckpointTest.logOnAnotherFileSystemDoesNotPreventAnInstallation`, and `DamagedStoreTest`.
