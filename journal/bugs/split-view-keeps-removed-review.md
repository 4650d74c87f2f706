# In a split view, one pane kept a review that the other had shown as removed

**Found by** an independent tester of the clients, a model.

**Symptom.** In Firefox, the right pane showed version 79, and the left pane 9 s later version 11 with the removed review.

**Cause.** The worker announced answers to active tabs only, and took all others for hidden. The second pane is visible but not active.

**Fix.** The worker notifies every tab that is neither discarded nor frozen, and a hidden tab ignores it.

**Cost.** One message per open tab and answer; not timed.

**Tests.** `page-lifecycle.test.ts`, "shows no older version in a tab that is visible but not active, as in a split view".
