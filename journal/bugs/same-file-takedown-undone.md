# A replacing line hid a takedown in the same file

**Found by** an independent tester of the moderator's commands, a model. Line 1 deleted a review, and line 2 replaced its company from an
older copy. Both were acknowledged.

**Cause.** `ReusedIdDetector` examined only the latest delete before a put, and ignored the order within a line.

**Fix.** It also reports a put after any line that leaves the review deleted. Where the file alone cannot tell whether a deleted company had
the review, the [takedown guard](write-undoes-concurrent-takedown.md) decides.

**Cost.** None.

**Test.** `TakedownTest.laterLineThatAlsoDeletesHidesNoTakedown`.
