# With JavaScript blocked in Chromium, an answer never expired

**Found by** an independent tester of the extension, a model. After 315 s the panel showed a removed review with "Verified, signed
3 s ago".

**Cause.** Chromium runs a content script on such a site, but not the callbacks of `setTimeout` and `setInterval`.

**Fix.** The timers of [the cleared-timer fix](cleared-timer-keeps-expired-answer.md) are events, which it does deliver.

**Test.** `page-isolation.test.ts`, "in chromium keeps checking the age where JavaScript is blocked".
