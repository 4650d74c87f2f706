# A mirror could store an identifier in a client

**Found by** an independent tester of the clients, a model.

**Symptom.** A signature line that one mirror appended to a root reached another mirror, also from a new process.

**Cause.** The floor kept the received bytes, which a client sends to a node that is behind.

**Fix.** A verified or loaded root is encoded again, with only the online key's signature. A floor of another key epoch is not sent.

**Cost.** None.

**Tests.** `StoredTrustTest.appendedSignatureLineIsNeitherStoredNorSent`, `stored-trust.test.ts`.
