# Time proofs of a retired key made lookups fail after a rotation

**Found by** an independent tester of lookups, a model.

**Symptom.** The only shield was cut off, and held over in key epoch 1 during a rotation. New clients failed after 15 s, although their mirrors served epoch 2 and reached the origin.

**Cause.** Mirrors relayed a proof of any epoch that no recovery had voided, and so never asked the origin. Java's time search verified proofs by the adopted trust root, so the useless proof ended each search.

**Fix.** A mirror applies a shield's rule for its own signatures to the proofs that it relays: none of an earlier epoch than its root. It asks the next signer, and bans nobody. Java's search verifies by the waiting answer's trust chain, as TypeScript's did. No other attempt was made.

**Cost.** One more request per batch that such a shield answers. Not measured.

**Tests.** `TimeRelayTest.proofOfAnEarlierKeyEpochThanTheRootIsNotRelayedAndBansNobody`, `FreshnessTest.proofOfAnEarlierKeyEpochThanTheAnswerIsRequestedElsewhere`.
