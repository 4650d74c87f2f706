# A flipped bit in the state file lowered the floor

**Found by** an independent tester of the clients, a model.

**Symptom.** After one bit of the stored version flipped, both clients accepted an older version, with a removed review.

**Cause.** The stored floor was parsed, but not verified.

**Fix.** Both verify the stored trust root and floor, and refuse the file by name. A floor from before a rotation has no key in the file, so
Node's file has a checksum, and Java keeps a copy of such a floor in `FILE.floor-copy`.

**Remaining.** A floor from before a rotation is unchecked until the next lookup if 0.5.0 wrote the file, or if it is in IndexedDB.

**Cost.** One signature check at the start, and whenever another process has changed the floor.

**Tests.** `StoredTrustTest.flippedBitInTheFloorIsRefused`, `stored-trust.test.ts`.
