# `"covers_subdomains": null` removed the coverage

**Found by** an independent tester of combined features, a model. `--score` stored the null.

**Cause.** The form check took null as absent, and the merge as present.

**Fix.** Both take it as absent.

**Cost.** None.

**Test.** `ModeratorIntentTest.nullMemberKeepsSubdomainCoverage`.
