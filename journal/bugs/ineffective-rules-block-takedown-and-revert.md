# Stored ineffective rules blocked a takedown and a revert

**Found by** an independent tester of the fixes of names and aliases, a model. A marketplace had an unreachable
rule, which the last release accepted. `takedown-company` failed, and `write` refused the whole output of `revert`, also
with `--allow-any-value`.

**Cause.** [The check of rules](ineffective-seller-rule-accepted.md) was part of every put's validation, and both commands
put the stored rules again.

**Fix.** The check belongs to the commands, like those of scores and reviews. The API stores such rules, and says why they
miss a seller. Exempting only a put of the stored value would not have covered `revert`.

**Cost.** A direct user of the API gets a `reason` in the acknowledgement instead of a refusal.

**Test.** `RedirectTest.marketplaceWithIneffectiveRulesCanBeTakenDown`. Five cases of `ResolutionTest` now call
`Redirect.checkRules` instead of validating a put.
