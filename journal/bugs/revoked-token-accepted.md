# Followers accepted a revoked token

**Found by** an independent tester of the servers, a model.

**Symptom.** Directly after a revocation was acknowledged, followers served backups, exports and overviews to that token, and
committed its purges.

**Cause.** Handlers checked the token against the node's applied state, and waited for the log only afterwards, or never.

**Fix.** Every admin route calls `authenticateAfterBarrier`: it checks the token, waits for all committed entries, and checks
again. The first check keeps anonymous requests from appending barriers.

**Cost.** One more log entry per command, export page and backup chunk. An export or backup now needs a majority until it ends.

**Test.** `RevocationTest.laggingFollowerRefusesARevokedTokenOnEveryAdminRoute`.
