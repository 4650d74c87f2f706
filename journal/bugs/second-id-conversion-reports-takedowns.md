# A second id conversion reported published reviews as taken down

**Found by** an independent tester of the connectors, a model. After ids were converted and converted back, `diff --ascending-ids` converted
nothing, and advised removing every published review from the database.

**Cause.** The reverse conversion deletes the converted key, which the origin records as a takedown. `diff` gave one message for all such keys.

**Fix, of the message only.** `diff` reports a review that is stored under its unconverted key as published and unconverted, and does not
advise removing it. Its transactions and exit code are unchanged. [The manual](../../docs/guides/database.md#converting-stored-ids) has a procedure.

**Still open.** The second conversion needs `--allow-reused-id`, which turns the takedown guard off, so moderation must pause.

**Rejected, by reasoning.** Allowing a put whose transaction deletes a stored form of its id. A real takedown of the converted key beside a
stored unconverted one leaves the same records and removed keys, so [that takedown would be undone](other-id-form-disables-takedown-guard.md).
The origin would have to record why a key was deleted, which changes the log format.

**Tests.** `TakedownTest.secondIdConversionAdvisesRemovingOnlyUnpublishedReviews`, and the expected failure `secondIdConversionNeedsNoReuseFlag`.
