# A conditional company deletion removed a later review

**Found by** an independent tester of edits, a model. A job renamed a company under `if_unchanged_since`, and a review that was added after that version ended up under neither name.

**Cause.** For `delete_company`, the condition read only the version of the company's last deletion.

**Fix.** Log format 6 records each company's last edit, and the condition reads that. It also refuses a version that is not signed yet, and the strings `""` and `"null"`, which all disabled it.

**Cost.** One metadata row per edited company. Versions from before the upgrade are refused.

**Test.** `WriteApiTest.conditionOfACompanyDeletionCoversAllItsRecords`, `emptyVersionIsNotAnAbsentCondition`. A first fix by Jackson's coercion settings missed `"null"`.
