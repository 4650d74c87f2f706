# In Java, a rejected answer installed its trust root

**Found by** an independent tester of the clients, a model.

**Symptom.** A forged epoch 2 below the configured epoch 3 was stored although its answer was rejected. Every later lookup failed.

**Cause.** `NodeFetcher` adopted a chain before it verified the answer, and also from a 409 response.

**Fix.** The chain stays a candidate, and is stored together with the accepted answer. No chain that ends below the configured epoch is
adopted. Only a recovery is adopted sooner, from a verified time proof or directory answer.

**Cost.** Concurrent attempts after a key change may each fetch the chain.

**Tests.** `StoredTrustTest.chainOfRetiredOfflineKeysIsNotAdopted` and `answerWithABadProofDoesNotChangeTheKeyEpoch`.
