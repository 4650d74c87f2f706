# `review add` published under a removed company

**Found by** an independent tester of combined features, a model. Without `--id`, the command exited 0 after `takedown-company`.

**Cause.** Only a given id was checked.

**Fix.** Generated ids are checked too, and the transaction has the [takedown guard](write-undoes-concurrent-takedown.md).

**Cost.** One more request. `RestoreTest` had relied on the bug to reinstate a company, and now passes `--allow-reused-id`.

**Test.** `TakedownTest.generatedIdDoesNotReviveARemovedCompany`.
