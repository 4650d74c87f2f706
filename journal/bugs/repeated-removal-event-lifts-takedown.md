# The documented worker lifted a takedown that preceded its last delete

**Found by** an independent tester of the takedown fixes, a model, in two forms. The queue repeated a removal event after a moderator's takedown; or the database returned a review to
moderation after one (`worker-lifts-earlier-takedown`). The next approval published the review again.

**Cause.** The guide stored the version of every acknowledged `delete`, also of one that matched nothing. `if_unchanged_since` lifts every takedown up to that version.

**Fix.** The worker stores a version only if its `delete` removed the review, which a precondition shows. While it has a version and the review is absent, it sends the score alone,
since another `delete` would count as a later takedown.

Considered, not built: let the worker send `restorable_deletes`, and let such a transaction put what one removed. That worker is simpler, but an outdated dump would restore what it removed.

**Cost.** A removal takes up to three round trips. A moderator must publish a review again that `diff` removed before the worker did, or that the worker never found published.
`DocumentedWorkerTest.approvalPublishesAReviewThatDiffRemovedBeforeTheWorker` is the expected failure.

**Tests.** `DocumentedWorkerTest.repeatedRemovalEventDoesNotLetAnApprovalLiftATakedown` and `approvalLiftsNoTakedownFromBeforeTheWorkersDelete`. They replace the tester's reproductions,
which have the earlier worker built in.
