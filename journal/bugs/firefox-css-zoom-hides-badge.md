# Firefox showed no badge on a page with CSS zoom

**Found by** an independent tester of the clients, a model.

**Symptom.** With `html { zoom: 0.8 }`, 0.9 or 1.1, a screenshot had no pixel of the badge's logo (426 without zoom).

**Cause.** The zoom scaled the contents of the badge's frame but not its clip path, so the clip missed the badge.

**Fix.** The frame cancels the inherited zoom whenever it updates its clip. The logo now has 426 pixels at each of these factors.

**Cost.** In Firefox the badge does not follow the page's CSS zoom.

Chromium had [a related bug](chromium-css-zoom-hides-close-button.md).

**Test.** `layout.test.ts`, "is visible and clickable on a page with CSS zoom, also after it changes".
