# The badge showed a review that the popup had shown as removed

**Found by** an independent tester of the clients, a model. The popup showed version 80, and the same tab's panel afterwards
version 11.

**Cause.** A view that stayed visible never learned of another view's newer answer.

**Fix.** The worker's announcement of each answer, from [the fix for Back](back-button-shows-removed-review.md).

**Test.** `page-lifecycle.test.ts`, "shows no older version than the toolbar popup has shown".
