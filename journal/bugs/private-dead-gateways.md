# A private lookup gave up before it tried the working pair

**Found by** an independent tester of lookups, a model.

**Symptom.** With seven of nine mirrors stopped, about a third of the private lookups failed after 15 s.

**Cause.** A relay's second failure was final, whichever gateways it had been given. Its own penalty also made it the last choice as a gateway.

**Fix.** A search records the pairs that have failed, and gives a relay its untried gateways first. While a responding relay has some, its failure does not end the search. It keeps its penalty, so other relays still come first.

**Cost.** A private lookup that cannot succeed lasts until its pairs have failed, up to 60 s instead of 15 s.

**Tests.** `PrivateLookupTest.lastGatewayOfARelayIsReached`, `PairSelectorTest`, and "reaches the only working gateway" in `private-lookup.test.ts`.
