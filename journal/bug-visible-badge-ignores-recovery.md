# A visible badge keeps a stolen key's answer after a recovery

**Found by** an independent tester of the fixes, a model. **Open.**

**Symptom.** In Chromium and Firefox, a badge that was already visible showed a stolen key's answer as verified for over 15 s after the extension had adopted the key recovery. New tabs were correct.
In the controller's unit test, an answer that was 3 s old stayed until its refresh after 214 s (an age of 4 minutes with the slew allowance), and for 266 s if the refresh got no response.

**Cause** (by reading). The worker broadcasts a key epoch only with a lookup's answer (`handleLookup`), but the key-epoch check runs after the lookup.
`AnswerController` revalidates only after the view was hidden or suspended. Hiding the tab, or a later answer in another view, withdraws the answer.

**Fix.** None was tried. The worker could broadcast each adopted key epoch, which `#handleAnswer` already compares.

**Test.** `answer-controller.test.ts`, the `todo` test "a visible tab withdraws its answer within 15 s …". Its control, "a tab that returns withdraws its answer …", passes.
The worker is a mock there, so the test shows only that the view does not revalidate, not that the worker sends nothing. A fix by broadcast must add that message to the mock.
