# A marketplace's takedown during an upgrade did not hold

**Found by** an independent tester of the fixes of names and aliases, a model. In log format 5,
`takedown-company` succeeded, and the next put published the company again.

**Cause.** The command puts the seller rules again. Before format 6, any record ends a company's takedown.

**Fix.** Before format 6, the command refuses a company with rules, and says to remove them first and to set them again
after the upgrade. Deleting them unasked would hide every seller's reviews, and the rules of format 5 cannot change.

**Cost.** During the upgrade, that takedown needs two commands, and the sellers' pages are absent until it ends.

**Test.** `OriginStubTest.takedownThatKeepsSellerRulesIsNotSentBeforeLogFormat6`.
