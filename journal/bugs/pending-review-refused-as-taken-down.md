# A review that awaited approval counted as taken down

**Found by** an independent tester of combined features, a model. The documented worker sent a `delete` for the unpublished review, and its
approval was refused.

**Cause.** A delete that matches nothing is a takedown, on purpose: `diff --record-takedowns` needs that, and so does a takedown that
overtakes its review. The procedure sent one for every unpublished state.

**Fix.** In docs/guides/database.md, the worker sends only the score for a pending review.

**Cost.** Workers must change, and reviews that were marked so need `--allow-reused-id` once.

**Test.** Only the procedure changed, so no test can fail without the fix.
`TakedownTest.pendingReviewIsPublishedOnApprovalUnlessItWasRejected` follows the new one.
