# An answer stayed on a page that blocked its main thread

**Found by** the extension's developer, a model, while checking the timer fixes. In Chromium, the badge was not drawn again during
a 14 s `alert` or loop, so nothing could withdraw its answer.

**Cause.** The badge's timers and its animation of `visibility` both need the page's main thread.

**Fix.** A second animation sets the opacity to 0 after the same 10 s. The compositor runs it.

**Failed attempt.** An opacity animation with a `delay` costs no measurable CPU time, but did not start during an `alert`. It must
already be running, as one long step.

**Cost.** While a badge is visible, an otherwise idle headless Chromium without a GPU used 0.65 s of CPU time in 10 s instead of
0.13 s (one run each).

**Test.** `page-isolation.test.ts`, "in chromium disappears while the page blocks its main thread". Firefox was not tested.
