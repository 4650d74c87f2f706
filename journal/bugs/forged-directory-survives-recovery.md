# A directory signed with a stolen key outlasted the recovery

**Found by** an independent tester of the clients, a model.

**Symptom.** One forged refresh listed 2,000 origin nodes, and the honest mirrors among them. After the recovery, every lookup of the TypeScript client timed out.

**Cause.** A recovery voided the floor and the time proof, but not the directory, and only a successful lookup refreshes it.

**Fix.** Both clients store the newest recovery with the directory. At the first search after a later one, they restore the configured nodes, keep all others as delisted mirrors,
and make a refresh due. Entries that were requested before that are not applied.

**Rejected.** Deleting the learned entries would strand a client whose configured nodes are all gone.

**Cost.** After a recovery, a client prefers the mirrors of `client.json` until it has read the directory again. The stored directory gains the member `recoveryEpoch`.

**Tests.** `DirectoryCacheTest.recoveryDemotesTheEntriesOfEarlierKeysOnce`; `client.test.ts`, "has no precedence over the configuration once a recovery retires its key".

**Independent check,** by a model that did not write the change. `recoveryDemotesTheEntriesOfEarlierKeysOnce` fails when `applyRecovery` does nothing.
