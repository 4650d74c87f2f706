# A hedge made one mirror both relay and gateway

**Found by** an independent tester of the log of roots, a model.

**Symptom.** With two mirrors and one slow response, a mirror got the client's relayed request and decrypted its query, in both clients.

**Cause.** Each attempt chose its relay and gateway without regard to the search's other attempts.

**Fix.** `PairSelector` gives each operator one role per search. [The design](../private-pairs.md) says why roles expire as a last resort, and what remains visible.

**Cost.** With two mirrors a search has no hedge. If the only working pair has been given the same role, the lookup takes at least 5 s longer.

**Tests.** `PairSelectorTest`, `PrivateLookupTest.raceOfAllMirrorsMakesNoneBothRelayAndGateway`, and "makes no mirror both a relay and a gateway" in `private-lookup.test.ts`.
