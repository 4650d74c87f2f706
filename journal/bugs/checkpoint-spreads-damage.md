# A checkpoint replaced intact stores with the leader's damaged one

**Found by** an independent tester of the origin, a model.

**Symptom.** After one bit flipped in the leader's store, each follower that was down for longer than the log retention deleted
its own store, installed the damaged one and reported ready.

**Cause.** A checkpoint was copied as raw bytes, and the old store was deleted before the new one was even opened.

**Fix.** `StoreVerifier` reads every table checksum and every record, and compares the trees with the signed root.
`CheckpointFetcher` runs it before Ratis stops, and turns to another peer after a rejection. The source then verifies itself; if
it is damaged, it refuses exports, reports not ready and transfers its leadership. `StoreReplacement` deletes the old store last.

**Cost.** Every checkpoint is read once more before its installation. Peers have a new call, `REJECT_CHECKPOINT`.

**Test.** `DamagedCheckpointTest` and `DamagedStoreTest`.
