# A `delete_company` that matched nothing applied its line

**Found by** an independent tester of the moderator's commands, a model. A line that moved a company from a misspelled host was
acknowledged, and `write` then exited 1.

**Cause.** No precondition can require that a company has records, so `write` only reported the miss afterwards.

**Fix.** The guard `empty_companies` of log format 4 refuses the transaction.

**Cost.** Until all origin nodes are upgraded, the miss is still reported afterwards.

**Test.** `TakedownTest.missedCompanyDeleteAppliesNothingOfItsLine`.
