# A company's first added review stayed its newest

**Found by** an independent tester of edits, a model. Reviews that a worker sent later with converted ids appeared below
it.

**Cause.** Without `--ascending-ids`, the id was the inverted time, which sorts before every converted integer.

**Fix.** A first review always gets the id that it had with that option, which sorts after every id form of the manual.
So the network's form need not be recorded.

**Cost.** Such an id has 34 characters instead of 13. Reviews that were added earlier keep their ids.

**Test.** `ModeratorIntentTest.addedFirstReviewsSortAfterALaterConvertedId`.
