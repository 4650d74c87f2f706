# A forged proof of maximum depth blocked the TypeScript client for seconds

**Found by** the project's resource-limit tests. It was a documented limit of about 4 s.

**Symptom.** One answer with 326,000 branches blocked the event loop, and with it all hedges and other lookups: for 1.8 to 2.1 s in three runs on shared cores.

**Cause.** The proof is well-formed, so only its root hash exposes it, and hashing was synchronous. Each of the 128 ranges also scanned and copied every pruned subtree.

**Fix.** A run of pruned subtrees is one item. A proof of over 8,192 branches is hashed in steps of 2,048, one proof at a time, and the end of its search cancels that.
The block now lasts 0.2 to 0.5 s, and the lookup had another node's answer 0.3 to 0.7 s after the forged one. Hashing in steps alone left 1.1 to 1.3 s.
A lower depth limit was rejected, because legal keys can form such a tree.

**Cost.** A cancelled proof does not demote its mirror, which only loses its preference, like a slow one. An honest proof of that size waits for other such proofs.

**Remainder.** It breaks no promise, so it has no expected failure: docs/security.md states the block, and no document bounds a lookup's time among forgers.
With in-memory mirrors that all sent this proof, except the one asked last, a lookup succeeded in 3 s among 20, 14 s among 60 and 22 s among 200 (one run each).
Answers that await hashing stay in memory: that process, mirrors included, ended with 0.4, 0.9 and 2.3 GiB resident. Only a query of 128 ranges admits a proof of that size.

**Tests.** `resource-limits.test.ts`, "a lookup is answered by another node before a forged proof of maximum depth is hashed" and "incremental verification".
