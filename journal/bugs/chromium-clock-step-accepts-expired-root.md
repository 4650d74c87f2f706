# After a clock step, Chromium accepted an expired root

**Found by** an independent tester of the extension's fixes, a model. One tab followed links, the worker stopped, the wall clock was set
back 120 s, and the only mirror replayed an answer and gave no time proof. The badge showed a review 321 s after its takedown. No
release had the bug.

**Cause.** `19ddc0c1` closed the idle offscreen document. Only tabs then had a monotonic clock that outlived the worker, and a
navigation destroys that. The new worker used the stored proof, which follows the wall clock.

**Fix.** That change is undone: the document stays open and provides the clock.

**Rejected.** Refusing the stored proof would fail lookups during an origin outage, even with a correct clock.

**Cost.** [A killed process](chromium-process-kill-disables-extension.md) and [a redirect's `NEL`](redirect-tags-installation.md)
are open again.

**Not fixed.** No clock covers a browser restart, or a worker restart in Firefox that no tab outlasts. These are the
[stated limit](../../docs/guarantees.md#4-fresh) of the stored proof.

**Test.** `time.test.ts`, "in chromium detects a clock step with no tab open …".
