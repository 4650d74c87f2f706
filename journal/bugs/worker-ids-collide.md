# The documented transaction id omitted the company

**Found by** an independent tester of combined features, a model. Two companies removed their review 17 at revision 42, and the second
takedown was refused.

**Cause.** Revisions are per company, and ids are global.

**Fix.** The id of docs/guides/database.md includes the company, and the page says what follows `refused`.

**Cost.** Workers must change their ids.

**Test.** `DocumentedWorkerTest.transactionAppliesForEachCompany` runs the example of that page.
