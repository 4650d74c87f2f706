# `diff` removed a seller's reviews after its host became an alias

**Found by** an independent tester of the fixes of names and aliases, a model. The database still listed the
reviews under `market.de~acme`. `write` applied the deletes at `market.example~acme`, and the origin refused the puts.

**Cause.** Log format 6 refuses records of an alias's sellers, but `diff` stopped only at records of the alias itself.

**Fix.** `diff` also stops, before it prints anything, if it would add a record to a seller of a stored alias.

**Cost.** It keeps one entry in memory per alias and per marketplace.

**Test.** `RedirectTest.diffStopsAtASellerOfAnAlias`.
