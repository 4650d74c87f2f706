# A revoked operator could remove an origin node

**Found by** an independent tester of the operator's tools, a model.

**Symptom.** A follower that lagged by 0.2 s accepted a membership change from a revoked token.

**Cause.** That of [revoked-token-accepted](revoked-token-accepted.md); a membership entry names no credential.

**Fix.** The token is checked after a barrier, before the change. The directory update that follows is unconditional, so that it
always matches the membership.

**Cost.** One log entry per request.

**Test.** `RevocationTest.laggingFollowerRefusesARevokedTokenOnEveryAdminRoute`.
