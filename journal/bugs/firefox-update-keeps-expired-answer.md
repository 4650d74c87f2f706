# After an update in Firefox, open tabs kept their answer

**Found by** an independent tester of the extension, a model. 315 s after a second installation, the old panel still showed a
removed review, beside a new badge.

**Cause.** Firefox ends the old content script with its timers, but leaves its elements in the page.

**Fix.** A content script first removes any earlier badge. For an extension that is disabled or removed, each rendering also
restarts an animation that hides the badge after 10 s, or at the answer's expiry if that is sooner. It needs no script.

**Test.** `page-lifecycle.test.ts`, "in firefox leaves no answer behind after an update or its removal".
