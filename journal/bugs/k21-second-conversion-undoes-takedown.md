# A second id conversion undid a takedown

**Found by** a review of the code, and reproduced by an independent tester of edits, a model. Converting ids again after converting them back needed `--allow-reused-id`, which also lifted a takedown made in the meantime.

**Cause.** A conversion's delete counted as a takedown of the old key.

**Fix.** A conversion is a move ([the design](../takedown-records.md)). For ids that were converted back under log format 5, `diff` converts a review whose value stays the same, since that publishes nothing new.

**Cost.** None known.

**Test.** `TakedownTest.secondIdConversionNeedsNoReuseFlag`, which was an expected failure, and `reviewWhoseConvertedKeyWasTakenDownIsConvertedOnlyWithItsPublishedValue`. `secondIdConversionLeavesOutOnlyTakenDownReviews` replaces the test of the former workaround.
