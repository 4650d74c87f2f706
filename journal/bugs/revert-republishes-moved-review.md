# revert of a merge republished a review

**Found by** an independent tester of edits, a model. The review was taken down at the merge's target, and `revert` restored it at the source.

**Cause.** `revert` related edits only within one company.

**Fix.** It links the copies of a review by id and value. Another edit of either skips both, and both are in one transaction, so its condition covers a takedown after the output was printed. Lines that remove aliases come first, and those that add them last.

**Cost.** One more temporary row per reverted review; time not measured.

**Test.** `RevertTest.takedownOfAMovedReviewStays`, `reversedAliasIsRevertedInOneRun`, `TakedownModelTest`.
