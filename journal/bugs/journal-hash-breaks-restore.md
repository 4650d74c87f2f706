# A write to a journal's partition broke `restore`

**Found by** an independent tester of the operator's commands, a model. A put with the `company_hash` of a journal partition was
acknowledged. Exports omitted it, and a later restore could not read the removals.

**Cause.** No host name yields such a partition, but any hash was accepted.

**Fix.** `CompanyId` refuses the `ReservedPartitions`, and the journals skip the records that 0.5.0 let in.

**Cost.** None.

**Test.** `ModeratorIntentTest.hashOfAJournalPartitionIsRefused` and `JournalPartitionsTest`.
