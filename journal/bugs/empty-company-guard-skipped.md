# empty_companies missed a deletion after a delete

**Found by** an independent tester of clients' records, a model. A `delete` and a `delete_company` of a misspelled company were acknowledged.

**Cause.** The guard checked only the first operation on each company.

**Fix.** From log format 6, only an earlier put exempts the deletion.

**Cost.** None known.

**Test.** `WriteApiTest.repeatedGuardHeadersAllApply`.
