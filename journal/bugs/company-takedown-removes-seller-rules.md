# `takedown-company` deleted a marketplace's rules

**Found by** an independent tester of edits, a model. Every seller's page then had no reviews, and `marketplace set` was
refused. For an alias, the command removed the alias and left the reviews.

**Cause.** The command sent a bare `delete_company`, which includes the `redirect` record.

**Fix.** It puts the rules again in the same transaction, on condition that they are unchanged. In log format 6, rules
neither lift a company's takedown nor are refused by it. For an alias, the command fails and names the target.

**Cost.** One more read. Until log format 6, the command [refuses a marketplace](takedown-before-format-6-does-not-hold.md). The API's
`delete_company` still removes every record.

**Test.** `RedirectTest.marketplaceTakedownKeepsItsRulesAndHolds`. `aliasOutlivesItsDeletedTargetButNotItsOwnDeletion`
now deletes its alias with `write`.
