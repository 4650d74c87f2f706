# A lagging follower refused a new credential

**Found by** a model, as a lead; the test below reproduced it.

**Symptom.** A follower answered 401 to an acknowledged token, on admin routes and for writes, and 403 to an acknowledged invitation. Clients do not retry those.

**Cause.** To keep anonymous requests from appending barriers, it checked them against its local state alone.

**Fix.** An unknown token or invitation is checked again after a barrier. Such requests share barriers, at about ten a second per node.
The body of such a write is discarded meanwhile, so it gets status 503 if the token proves valid.

**Cost.** The refusal of a wrong token or invitation waits for a commit.

**Tests.** `RevocationTest.laggingFollowerDoesNotRefuseANewTokenOrInvitation`.
