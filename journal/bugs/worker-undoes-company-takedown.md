# A worker's score undid `takedown-company`

**Found by** an independent tester of the moderator's commands, a model. A queued event published the score again, and the next one a
review.

**Cause.** Only `review/` keys were checked, and any record ends a company's protection.

**Fix.** The [takedown guard](write-undoes-concurrent-takedown.md) covers every key of a removed company.

**Cost.** Reinstating a company needs `--allow-reused-id`, also for a score.

**Test.** `TakedownTest.removedCompanyGetsNoRecordWithoutAFlag`.
