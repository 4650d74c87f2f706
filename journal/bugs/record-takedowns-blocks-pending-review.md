# Two documented procedures mishandled reviews that await approval

**Found by** an independent tester of the takedown fixes, a model. After `diff --record-takedowns`, the first approval of a pending review
was refused. The documented worker also left a published review visible when it returned to moderation.

**Cause.** The manual suggested a dump with all unpublished rows, and told the worker to send only the score for any pending review.

**Fix.** The dump has removed and rejected rows, but no pending one. The worker sends the score alone only for a review that was never
published, and otherwise a `delete`.

**Cost.** The second approval of a review needs `--allow-reused-id`.

**Test.** `TakedownTest.documentedDumpForRecordingTakedownsBlocksNoApproval` and `documentedWorkerHidesAReviewThatReturnsToModeration`. Only
the manual changed, so both choose their steps by its wording.
