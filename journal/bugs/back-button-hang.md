# After Back, the badge never got an answer

**Found by** an independent tester of the extension, a model. A page that was left during its lookup said "Cannot verify right
now" for 480 s, and sent no request.

**Cause.** The browser drops a reply to a page in the back/forward cache. The request had no timeout, and blocked all later ones.

**Fix.** The restored page gets a new badge, and a view's requests to the worker have a timeout.

**Test.** `page-lifecycle.test.ts`, "gets an answer after Back, if the page was left during its lookup".
