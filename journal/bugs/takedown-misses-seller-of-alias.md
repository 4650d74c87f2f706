# Takedowns did not follow the sellers of an alias

**Found by** an independent tester of the fixes of names and aliases, a model. After `market.de` became an alias,
a put at `market.example~acme` republished a review that was taken down at `market.de~acme`. A delete under the old name
was acknowledged, while `market.de/stores/acme` still showed the review.

**Cause.** The guards and `revert` read only a company's own `redirect` record, not that of a seller's host.

**Fix.** `ReviewAliases` maps a review's key in both directions, for aliases and for their sellers. It needs names, so log
format 6 stores those of a transaction's sellers and aliases before the guards run, also if they refuse it.

**Cost.** One read of a name for each guarded put of a review; not measured. A restore from mirrors loses the names that
are newer than its backup. The mapping misses such an alias or seller until a write names it.

**Test.** `RedirectTest.takedownsFollowTheSellersOfAnAlias` and `RevertTest.takedownAtTheSellerOfAnAliasTargetStays`.
