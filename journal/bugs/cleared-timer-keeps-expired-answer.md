# A page that cleared all timers froze the badge's answer

**Found by** an independent tester of the extension, a model. After a page had called `clearInterval` with every id, the badge
still showed a removed review as verified 315 s later.

**Cause.** A content script shares timer ids with its page, and refresh and expiry depended on one `setInterval`.

**Fix.** Content scripts use chained `AbortSignal.timeout`, which has no id (`timers.ts`). Opening the panel repeats the checks.

**Test.** `page-isolation.test.ts`, "keeps checking the age after the page has cleared all timers".
