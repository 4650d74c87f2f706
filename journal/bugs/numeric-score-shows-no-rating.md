# A score that is a number showed no rating

**Found by** an independent tester, a model. The `review` commands accept the score `4.3`, but the badge said only "Reviews".

**Cause.** `parseScore` read ratings from JSON objects alone.

**Fix.** It accepts the decimal numbers that the commands accept.

**Test.** `record-format.test.ts`, "a score that is a number is a rating, and such a review is text".
