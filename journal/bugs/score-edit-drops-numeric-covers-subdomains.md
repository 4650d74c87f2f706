# `--score` dropped a `covers_subdomains` of 1

**Found by** an independent tester of edits, a model. So did a wrapped flag, and `--score 04.5`.

**Cause.** The command interpreted the member with other rules than the extension.

**Fix.** It no longer interprets it: any value but null, false or blank text is copied. A decimal with leading zeros and
a repeated member are read as the extension does. Plain text, which cannot hold the member, needs `--overwrite-score`.

**Cost.** None.

**Test.** `ModeratorIntentTest.scoreUpdateKeepsEveryFormOfSubdomainCoverage` and
`scoreUpdateKeepsSubdomainCoverageUnlessItStatesIt`.
