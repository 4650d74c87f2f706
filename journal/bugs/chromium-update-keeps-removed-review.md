# After an update in Chromium, a window kept a removed review

**Found by** an independent tester of the extension, a model. 30 s after another window had shown a newer version, the first still
showed the review.

**Cause.** Chromium keeps the old content script, which no longer receives notifications, and noticed that only at its next
request.

**Fix.** At each tick of 1 s, a view checks that its extension still exists. Otherwise it withdraws its answer and asks for a
reload.

**Cost.** Open shop pages show "Cannot verify right now" from the update until they are reloaded, instead of from up to 5 minutes
later.

**Test.** `answer-controller.test.ts`, "a view that an update has disconnected …"; `page-lifecycle.test.ts`, "in chromium
withdraws its answer after an update".
