# A state file's trust root replaced that of client.json

**Found by** an independent tester of the clients, a model.

**Symptom.** With the state of an earlier network of the same id, both clients returned that network's score under a configuration with none
of its keys.

**Cause.** Both started from the stored trust root, and compared only the network id (Java also the text, for equal key epochs).

**Fix.** A stored root of the configured epoch must have the same text. A later one counts if the configured offline keys have signed it.
Otherwise the earlier of the two roots verifies only chains, until a node's chain links them. The floor is kept meanwhile, and a failure
names the file.

**Rejected.** Storing the chain in the state file: Java processes of 0.5.0 refuse a file with a new member, and existing files have no
chain.

**Cost.** After a replacement of the offline keys, each process with an older client.json fetches the chain once.

**Tests.** `StoredTrustTest.stateOfAnotherNetworkWithTheSameIdIsRefused`, `stored-trust.test.ts`.
