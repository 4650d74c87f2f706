# `diff` never added a deleted score again

**Found by** an independent tester of the moderator's commands, a model. A company lost its only review and its score. With its next review,
the score was left out as taken down.

**Cause.** `diff` treated every deleted key as taken down, and `write` only reviews.

**Fix.** Both use the rule of the [takedown guard](write-undoes-concurrent-takedown.md): a score is taken down only with its company. A
reinstated company that loses its last record no longer counts as removed.

**Cost.** Up to two metadata reads per `delete`.

**Test.** `TakedownTest.deletedScoreIsAddedAgainUnlessItsCompanyIsTakenDown`.
