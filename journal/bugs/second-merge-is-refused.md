# A second merge was refused as a takedown

**Found by** an independent tester of the takedown fixes, a model. A company had been merged into a second with `delete_company`. Merging that into a third was refused.

**Cause.** Since [takedowns follow aliases](../takedown-records.md), the guard found the id deleted at the first company, whose alias the second merge must retarget.

**Fix.** The check of a review's other companies does not apply to a move, whose value is published already. A takedown at the destination itself still refuses it.

**Cost.** None known. A merge by separate transactions, as `diff` prints them, is no move and is still checked.

**Test.** `TakedownTest.secondMergeMovesReviewsWhoseFirstCompanyWasDeleted`.
