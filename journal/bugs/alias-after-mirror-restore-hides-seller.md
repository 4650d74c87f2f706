# After a restore from mirrors, a new alias hid a seller's reviews

**Found by** an independent tester of the fixes of names and aliases, a model. The seller was newer than the
backup. Its host became an alias, its page lost the review, and `alias list` reported nothing.

**Cause.** The index of sellers is built from names, which mirrors do not have.

**Fix.** The restore lists the companies without a name as possible sellers of every host that has seller rules. Such a host
cannot become an alias while one of them still has records and no name. `diff` records the names.

**Cost.** The restore visits every company once; not measured. A host that had no rules at the restore is not protected,
but no page showed its sellers either.

**Test.** `RestoreTest.marketplaceBecomesAnAliasOnlyOnceTheCompaniesFromAMirrorHaveNames`.
