# After a restore from mirrors, a takedown missed a review that had moved

**Found by** an independent tester of the restores, a model.

**Symptom.** A review moved to another company after the backup. After the restore, a `delete` at its former company was acknowledged, and the review stayed published. Without the restore, that `delete` is refused.

**Cause.** Only `Withdrawals` had the destination, and mirrors do not replicate that table. Losing a withdrawal refuses too much, but losing its destination refuses too little.

**Fix.** From log format 6, the removal journal lists each move between companies, and a roll-forward imports the destinations. Comparing the backup with the recovered records would have missed a review that was added or corrected in between.

**Cost.** 40 bytes of permanent records per moved review. Conversions of ids add none. Moves from before log format 6 remain unknown, with or without a restore.

**Test.** `RestoreModelTest` moves a review in each round, and compares the outcome of its takedown on every path.
