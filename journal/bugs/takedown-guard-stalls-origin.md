# The takedown guard stopped the origin from signing

**Found by** an independent tester of the takedown fixes, a model. While `write` sent 30,000 new reviews of a reinstated company, no version
was signed for 36 s.

**Cause.** `DeletedCompanyKeys` scanned its sorted rows linearly, once for each form of an id. The main row also grew with every deletion.

**Fix.** A binary search. The main row holds at most 4,096 digests, and the others are divided among 1,024 rows instead of 256.

**Cost.** A large deletion writes up to 768 more metadata rows.

**Test.** `OriginStateMachineTest.takedownGuardDoesNotScanTheKeysOfADeletedCompany`.
