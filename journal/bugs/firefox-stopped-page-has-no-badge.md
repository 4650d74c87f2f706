# Firefox showed no badge on a page that stopped loading

**Found by** an independent tester of the extension, a model.

**Symptom.** After `window.stop()`, the badge never appeared.

**Cause.** The call also ends the load of [the badge's frame](firefox-page-reaches-into-badge.md), and no event reports that.

**Fix.** The frame is loaded again after 1 s, and then after twice as long each time.

**Cost.** A load of over 1 s is repeated.

**Tests.** `page-isolation.test.ts`, "appears on a page that stops loading when the badge is added".
