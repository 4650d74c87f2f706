# Repeating `review add` after an unknown outcome added a second copy

**Found by** an independent tester of combined features, a model. The advised lookup showed no such review during the outage, although it
was committed.

**Cause.** The message did not name the generated id.

**Fix.** It says to repeat the command with that `--id`, which applies only if the review is absent.

**Cost.** None.

**Test.** `OriginStubTest.unknownOutcomeOfReviewAddNamesTheGeneratedId`.
