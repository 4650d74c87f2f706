# After an update in Chromium, open tabs blamed the servers

**Found by** an independent tester of the extension, a model. The panel said "No server gave an answer" although every node was
reachable.

**Cause.** In an orphaned content script `sendMessage` throws, and only a rejection was handled. The request stayed pending.

**Fix.** Both are handled alike, so the panel says that the extension is not responding.

**Test.** `page-lifecycle.test.ts`, "in chromium names the extension as the cause after an update".
