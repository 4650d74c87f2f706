# A delegated proof from the session satisfied a demand for the origin's

**Found by** [an independent tester](../check-delegated-time.md), a model, before any release had it.

**Symptom.** A TypeScript client with `minTimeSource: 'proof'` returned an answer with the source `delegated_proof`, if another client had written its `sessionStore`.

**Cause.** The option restricted which proofs were requested, but not which were restored.

**Fix.** A client that requests no delegated proof restores none.

**Tests.** "a demanded proof is the origin's although the session has a delegated one" in `shields.test.ts`.
