# The documented transaction id was invalid for an international name

**Found by** an independent tester of the clients, a model.

**Symptom.** `write` rejected a whole input of the worker in docs/guides/database.md that had an event of `bücher.example`.

**Cause.** The id contained the company's name, but ids are printable ASCII.

**Fix.** The documented id is a SHA-256 of its parts, in hexadecimal.

**Cost.** Workers should change their ids.

**Tests.** `DocumentedWorkerTest.transactionAppliesForEachCompany` runs the example of that page in a shell.
