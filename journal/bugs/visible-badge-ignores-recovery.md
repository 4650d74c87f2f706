# A visible badge keeps a stolen key's answer after a recovery

**Found by** an independent tester of the fixes, a model. **Fixed.**

**Symptom.** In Chromium and Firefox, a badge that was already visible showed a stolen key's answer as verified for over 15 s after the extension had adopted the key recovery. New tabs were correct.
In the controller's unit test, an answer that was 3 s old stayed until its refresh after 214 s (an age of 4 minutes with the slew allowance), and for 266 s if the refresh got no response.

**Cause.** The worker broadcasts a key epoch only with a lookup's answer (`handleLookup`), but the key-epoch check runs after the lookup.
`AnswerController` revalidates only after the view was hidden or suspended. Hiding the tab, or a later answer in another view, withdraws the answer.

**Fix.** The library reports each change of its trust root (`onTrustChange`), and a verified recovery even before it is stored, since that write can fail.
The worker broadcasts this, and each view treats it like a hidden period: it hides its answer until the worker confirms it.

**Rejected.** Broadcasting the key epoch for `#handleAnswer` to compare. The notification can overtake the forged answer, and a view without an answer has nothing to compare.

**Test.** `trust-and-values.test.ts`, in both browsers: the only mirror has the stolen key, and the origin answers nothing until the key-epoch check asks it.
`answer-controller.test.ts` has the overtaken answer.
