# CSS zoom moved the panel's close button off-screen in Chromium

**Found** during the fix of [the badge in Firefox](firefox-css-zoom-hides-badge.md). An independent tester of the fixes, a model, found the case of `<body>`.

**Symptom.** With `html { zoom: 2 }` in a window 700 pixels high, the close button's top was 484 pixels above the viewport.
With `body { zoom: 0.8 }`, the badge covered a banner. Firefox was not affected.

**Cause.** The badge inherited the page's zoom, which scaled its margin and the panel's maximum height, although both are in viewport pixels.

**Fix.** The overlay cancels the inherited zoom before its first paint and then every 500 ms.

**Cost.** The badge does not follow the page's CSS zoom. After the page changes the zoom, the badge is scaled for up to 500 ms.

**Tests.** `layout.test.ts`: the three tests with "CSS zoom" in their names.
