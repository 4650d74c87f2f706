# The Node client replaced a symbolic link to its state file

**Found by** an independent tester of the clients, a model.

**Symptom.** Two processes that named one file differently accepted version 19 and then 14.

**Cause.** The rename replaced the link, and each name had its own locks. Java did the same if the link's target was missing.

**Fix.** Both resolve the path once, also through a link to a missing file. Node makes a relative path absolute when the store is created.

**Cost.** None.

**Tests.** `stored-trust.test.ts`, `StoredTrustTest.symbolicLinkToAMissingFileIsFollowed`.
