# A lift undid a later takedown of the same version

**Found by** an independent tester of the takedown fixes, a model. A worker's delete and a moderator's takedown were acknowledged with one version, and a put with
`if_unchanged_since` of that version published the review again.

**Cause.** The condition compares versions, and a version holds about a second of transactions.

**Fix.** From log format 6, the origin records a takedown that follows another transaction's edit of its review or company within a version. A put whose condition names that version is refused.

**Cost.** One row per such takedown, and two more reads per conditional put; the edit rate was not measured. Output of `revert` or `diff --allow-reused-id` against exactly that version
must be printed again.

**Test.** `OriginStateMachineTest.conditionLiftsNoTakedownThatFollowsADeleteWithinItsVersion`.
