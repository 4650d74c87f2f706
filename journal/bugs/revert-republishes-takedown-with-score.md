# revert republished a review after takedown --score

**Found by** an independent tester of edits, a model. A mistake had removed the review, so the new `review_count` did not fit, and the takedown left no trace.

**Cause.** The command refused the score locally, and sent nothing.

**Fix.** With an invalid score, `review takedown` and `review correct` send their operation under contradictory preconditions. It cannot apply, but is recorded if the review is absent.

**Cost.** One more request for such a failure.

**Test.** `RevertTest.takedownsThatWereRefusedForAnyReasonStay`.
