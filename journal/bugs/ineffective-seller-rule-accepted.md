# Rules that never find their seller were accepted

**Found by** an independent tester of reported features, a model. `/product/{seller}_*.html`, `/shop?{seller}`, and
`/store/feedback/{seller}.html` after `/store/{seller}` were stored without a notice.

**Cause.** Only a rule's characters were checked.

**Fix.** The commands refuse a put unless each rule, read as a URL, yields its own placeholder under the whole list, and has `*`
only as a whole segment or value. The API [only reports it](ineffective-rules-block-takedown-and-revert.md).
Lookups decode as before. A partial wildcard was not added, because deployed clients would read it literally.

**Cost.** An import or `diff` of an export with such a rule needs `--allow-any-value`.

**Test.** `ResolutionTest.checkOfIneffectiveRulesNamesTheCause` and `effectiveRulesCanReplaceStoredIneffectiveOnes`.
