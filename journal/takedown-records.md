# What counts as a takedown

**Problem.** Until log format 5, a takedown was any delete that succeeded, and `--allow-reused-id` waived all of them. Thirteen reproductions showed both halves to be wrong. Some
deletes are no takedowns: a conversion's, a merge's, and those of a dump that was cut off. Some takedowns delete nothing, because a mistake was faster, and are then refused for
any of several reasons.

**Decision.** `RemovedKeys` and its journal still get every applied delete, so the default guard refuses what it refused before, also after a restore. Format 6 adds the
exceptions on top, in `Withdrawals`: a row says that a review left by a move or a restorable delete, and where it went. Any takedown of that review empties the row. A row that is
missing, or older than a restore from mirrors, means "taken down". `TransactionRemovals` classifies a transaction once, for the origin and for `revert`.

The options were compared by argument, and only the chosen ones were built.

| Question | Option | Verdict |
|---|---|---|
| Deletes that are no takedowns | Leave them out of `RemovedKeys` | A late event could put back a review that the database removed and `diff` deleted |
| | A table of exceptions (chosen) | Losing an exception only refuses too much. Only [a move's destination](bugs/takedown-misses-move-after-restore.md) needs a journal |
| A cut-off dump | Require a record count or a last line | Breaks every deployed job, and misses a query that returns too few rows |
| | The next dump restores it (chosen) | An outdated dump restores it too. Only a `delete` or `review takedown` holds against any dump |
| Naming the takedown to lift | A new member with the takedown's version | Would keep the score in the same transaction, but duplicates a condition that exists |
| | `if_unchanged_since` (chosen) | `diff`, `revert` and the documented worker all use it. `write --allow-reused-id` on a plain file still lifts everything |
| A refused takedown of a stored review | Record it | A conditional delete would take effect although its condition failed |
| | Record it only for absent keys (chosen) | A misspelled name blocks nothing, since only earlier removals become final |
| A delete whose review is stored elsewhere | Apply it there | Under an alias, the same id can be another review |
| | Refuse it (chosen) | The caller must name the right key |
| Reverting a move | Two lines, linked at the origin | A correction between `revert` and `write` would be lost |
| | One line for both copies (chosen) | The existing condition covers both |

**Cost.** One metadata row per edited company, and one per withdrawn review. A transaction with a delete now waits for the earlier mutations of its version, as one with a
precondition always did. A put to a company with aliases checks each alias. The release's [peak edit rate is lower](fix-costs.md#the-fixes-of-070); this change's share was not isolated. Conditions that name a version from before the upgrade
are refused, so output of `diff` or `revert` from that time must be printed again.

**Limits.** A review is its company and id. A dump that lists it under an unrelated company, a new UUID prefix or other zero padding has a new review, to which an earlier takedown
does not apply. `revert` links copies by id and value, unless over eight companies gained or lost that same pair.

**Tests.** `TakedownModelTest` runs 150 shops through random merges, conversions, dumps, repeats and reverts, with takedowns that are refused for every reason except
`DELETION_TOO_LARGE`, which shares their code. `OriginStateMachineTest.randomGuardedLogOfFormat5YieldsThePinnedManifest` has the manifest that the previous release computes
for 3,000 random transactions.

The first version did not carry a takedown that matched nothing under an alias over to the target, so `revert` restored the review there. The model had named an alias only for
reviews that came from it; once it named any, it failed. `RevertTest.takedownUnderAnAliasStays` has that case. Four of eight further seeds then found duplicates after a
revert: a review that a moderator had put back at an alias's target was restored at the alias too, and a merge into a removed company was undone in two lines, of which one
could be refused. An edit at a target now counts at its aliases, and those two lines are one whenever one source has all the moved reviews.
One more seed failed because the model took the deletion of an alias for a takedown of reviews that the dump lists under its target. The model was corrected.
