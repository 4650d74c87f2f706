# A gateway that refused before decrypting was never replaced

**Found by** an independent tester of lookups, a model.

**Symptom.** Half of the new clients failed while one of a relay's two gateways was near its monthly cap.

**Cause.** The relay reports that refusal as its own, and a busy relay kept its gateway.

**Fix.** Every failure counts against the pair, and a refusal moves the gateway to the end of the relay's list. When all have failed, the list is read again from the signed directory, once per search.

**Cost.** A relay that says "busy" moves the client to its next gateway, as one that fails already did.

**Tests.** Those of [private-dead-gateways](private-dead-gateways.md), with status 429.
