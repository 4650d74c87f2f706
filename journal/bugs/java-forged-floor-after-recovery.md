# In Java, a forged floor survived the recovery in a shared state file

**Found by** an independent tester of the clients, a model.

**Symptom.** A process with the old client.json stored a forged floor while one with the new client.json ran. Lookups then failed
permanently.

**Cause.** Merging joined the newer trust root with the older epoch's floor, and the configured root never counted as a recovery.

**Fix.** The later key epoch wins with its own floor, and a configured recovery voids earlier floors.

**Cost.** A running process does not take over a floor that another stores under an earlier key epoch.

**Tests.** `StoredTrustTest.floorThatAnOlderProcessStoresUnderAStolenKeyIsVoid`.
