# In `<body>`, the badge's host changes the page's styles (partly open)

**Found by** an independent tester of the fixes, a model. A regression of [the hydration fix](badge-breaks-react-hydration.md).

**Symptom.** With `body > div:last-of-type { height: 200px }`, a page's footer was 19 pixels high. The badge also
[inherited the zoom of `<body>`](chromium-css-zoom-hides-close-button.md).

**Cause.** The host was a `div`, and had become the last child of `<body>`.

**Fix.** The host is a `blockquote` with `role="none"`. That tag supports `attachShadow` and is rare as a child of `<body>`.

**Rejected.** A custom tag, `finchpost-badge`. A page that defined it read the contents of the closed shadow root through
`attachInternals().shadowRoot`, in both browsers.

**Open.** Hydration needs the host at the end of `<body>`, and no fix was tried for two effects of that position:

- A rule such as `body > :last-child` (or `body > blockquote:last-of-type`) no longer matches the page's element.
- A dialog that sets `inert` on the other children of `<body>` leaves the badge visible but not clickable.

**Tests.** `layout.test.ts`: "preserves the page's rule for the last div of its body". Marked `todo`: "preserves the page's rule for the
last child of its body" and "is clickable while a dialog makes the body's other children inert".
