# A window kept a review that a second one had shown as removed

**Found by** an independent tester of the clients, a model.

**Symptom.** The first window's answer made the second repeat its lookup, which found a takedown. The first still showed the review 20 s later.

**Cause.** The answer of such a repeated lookup was never announced, so that two views do not refresh each other indefinitely.

**Fix.** It is announced if its records differ from those that it replaces.

**Cost.** One more lookup per visible view and change, [also if each lookup finds one](views-refresh-each-other.md).

**Tests.** `page-lifecycle.test.ts`, "follows a change that another tab finds in the lookup that this tab's answer caused".
