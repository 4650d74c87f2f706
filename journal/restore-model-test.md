# One model test for all restore paths

**Problem.** Six bugs of one round were a rule that one restore path had and another lacked. Each path had its own example test, which checked a few records.

**Choice.** `RestoreModelTest` runs a seeded script, loses the origin and restores it twice in a row, for 14 combinations of source and option. It then restores the second loss from the first one's archive.
`StoreComparison` compares each result with the lost node's own store: the data root, the control state, every metadata row, and the outcomes of the script's transactions and of a guarded put of each key.
A table is compared unless a list exempts it with a reason, so a new table fails the test until its behaviour in a restore is decided.

**Alternative.** A second network that never fails. Its version numbers and timestamps would differ from the first restore on, so only behaviour could be compared, and no rows.

**Limits.** One origin node and one full mirror. The archives are built from the node's log, without an archiver.
