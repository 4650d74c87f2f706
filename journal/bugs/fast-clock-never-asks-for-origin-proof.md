# After a failed search, a fast clock never asked for the origin's proof

**Found by** [an independent tester](../check-delegated-time.md), a model, before any release had it.

**Symptom.** A client with shields and an unproven fast clock failed with `clock`, although the honest mirror that answered could relay the origin's proof again. That lasted until a root was 5 s newer, or for 300 s.

**Cause.** While it remembers an outage, a client asks only the answering node, and it always accepted a delegated proof there. That one disagreed with the clock again.

**Fix.** If the verdict then needs the origin's proof, the client asks the same node for it.

**Tests.** `ShieldClientTest.fastClockGetsTheOriginsProofFromTheAnsweringNodeAfterAFailedSearch`, and the same case in `shields.test.ts`.
