# The TypeScript client followed a chain that contradicted client.json

**Found by** an independent tester of the clients, a model.

**Symptom.** With a state file of epoch 1 and a client.json of epoch 2, a mirror with the retired offline keys made the client accept
another epoch 2.

**Cause.** The configured root was compared by its epoch number only.

**Fix.** `Verifier` has a required root. A chain must contain its text, and nothing that an earlier epoch signed is accepted or adopted.

**Cost.** None.

**Tests.** `stored-trust.test.ts`, "excludes a chain of retired offline keys".
