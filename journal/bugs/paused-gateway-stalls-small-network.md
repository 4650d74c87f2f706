# One paused mirror of three delayed private lookups by 20 s

**Found by** an independent tester of private lookups, a model. Release 7a349fac did not have it.

**Symptom.** With one of three mirrors paused, 13 of 40 new clients took 16 to 22 s. The release took at most 7 s.

**Cause.** The first race made both working mirrors relays of the paused one. Each had to fail three times, for 4 s each, before the pause that frees [the roles](../private-pairs.md) began.

**Fix.** The three failures count per search instead of per relay. The slowest of 40 lookups then took 10 s; under random faults, with concurrent lookups, 16 s.

**What remains.** That is still slower than the release, by the 5 s that separate a mirror's two roles.

**Cost.** In a network of three mirrors, a gateway that fails three times instead of six lets the roles change. With two mirrors nothing changes.

**Tests.** `PairSelectorTest.relaysOfOneFailingGatewayShareTheirRepetitions`, and `pair-selector.test.ts`.
