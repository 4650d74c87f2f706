# CSS zoom moves the panel's close button off-screen in Chromium (open)

**Found** during the fix of [the badge in Firefox](bug-firefox-css-zoom-hides-badge.md).

**Symptom.** With `html { zoom: 2 }` in a window 700 pixels high, the close button's top was 484 pixels above the viewport. A click on the badge still closes the panel. Firefox is not affected.

**Cause.** The badge inherits the page's zoom, which also scales the panel's maximum height, although that is derived from `100vh`.

**Not fixed.** No fix was tried.

**Test.** `layout.test.ts`, "keeps the panel's close button inside the viewport at a CSS zoom of 2", marked `todo` in Chromium.
