# Converting ids put a removed review back

**Found by** an independent tester of the moderator's commands, a model. After a takedown of `review/17`, `diff --ascending-ids` added it
under its converted key.

**Cause.** The two keys counted as different reviews.

**Fix.** A review is taken down if any form of its id was deleted and is not stored. The forms include every count of leading zeros. A
conversion deletes one form itself, so `diff` keeps each such delete in one transaction with its put (`IdConversionMatcher`).

**Cost.** `diff` holds the deleted integer keys of one company in memory.

**Test.** `TakedownTest.idConversionKeepsEveryReviewAndEveryTakedown`.
