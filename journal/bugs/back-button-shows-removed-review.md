# Back showed an older version

**Found by** an independent tester of the extension, a model. One tab showed version 78 without a review, and after Back version 9
with it. A switch to an older tab did the same.

**Cause.** A view that returned to the screen checked only its answer's age and the clocks.

**Fix.** The badge is removed at `pagehide` and built anew at `pageshow`. A hidden tab takes its answer off the screen, and shows
it again only after the worker has compared it with the floor and the key epoch. The worker also announces each answer, so a
visible view withdraws an older one of the same company. The lookup that follows is not announced, or two windows would refresh
each other without end.

**Cost.** Returning to a tab causes a lookup if the floor has risen meanwhile. Back closes an open panel.

**Test.** `page-lifecycle.test.ts`, "shows no older version after Back" and "… after a switch to an earlier tab";
`answer-controller.test.ts`, "a tab that returns …" and "another view's answer …".
