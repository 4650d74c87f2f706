# A review from `review add` stayed above all later database reviews

**Found by** an independent tester of the moderator's commands, a model. It was seen once.

**Cause.** The generated id, an inverted time that starts with 8, sorts before every converted id.

**Fix.** Beside integer ids, the generated id is the integer before the newest one, a hyphen and the time. A company without reviews needs
`--ascending-ids` for that.

**Cost.** Longer ids.

**Test.** `ModeratorIntentTest.addedReviewSortsBetweenEarlierAndLaterDatabaseReviews`.
