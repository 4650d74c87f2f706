# revert republished a review whose takedown a guard refused

**Found by** an independent tester of edits, a model. After a mistaken company deletion, a worker's takedown was refused for its score, and `revert` restored the review.

**Cause.** The origin and `revert` each recorded a failed takedown only for a failed precondition.

**Fix.** Both use `TransactionRemovals.listMissedKeys`, for every refusal. A failed `review correct` counts too.

**Cost.** A refused repeat of the mistaken file also looks like takedowns, so `revert` has `--ignore-refused`.

**Test.** `RevertTest.takedownsThatWereRefusedForAnyReasonStay`, `refusedRepeatOfTheMistakeCanBeIgnored`, `TakedownModelTest`.
