# A reason of 600 emoji was refused as over 1,000 characters

**Found by** an independent tester of the moderator's commands, a model. It was seen once.

**Cause.** The limit counted UTF-16 code units.

**Fix.** It counts code points.

**Cost.** None.

**Test.** `ModeratorIntentTest.reasonLimitCountsCodePoints`.
