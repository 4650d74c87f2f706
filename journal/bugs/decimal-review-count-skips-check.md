# A stored `review_count` of `4.0` disabled the check of `--score`

**Found by** an independent tester of combined features, a model. An outdated score replaced a worker's update.

**Cause.** The check ran only if both counts were JSON integers.

**Fix.** Any notation of an integer counts. Without a usable stored count, the stored reviews are counted.

**Cost.** A first `review_count` that differs from the stored reviews needs `--overwrite-score`.

**Test.** `ModeratorIntentTest.reviewCountIsCheckedWhateverItsStoredForm`.
