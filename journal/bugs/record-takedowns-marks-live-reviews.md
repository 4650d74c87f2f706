# `diff --record-takedowns --ascending-ids` marked every live review

**Found by** an independent tester of the moderator's commands, a model. On a network with unconverted ids, the next reconciliation deleted
all 200 reviews.

**Cause.** A review counted as missing if its converted key was absent.

**Fix.** `diff` [matches both forms of an id](id-conversion-undoes-takedown.md). Marks that 0.5.0 made have no effect while the review
is stored under its other form.

**Cost.** None.

**Test.** `TakedownTest.recordingTakedownsMarksNoReviewThatIsStoredUnconverted`.
