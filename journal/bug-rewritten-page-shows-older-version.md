# A page that rewrites itself can keep an older version after Back

**Open. Found by** a developer, a model, while fixing [the hydration bug](bug-badge-breaks-react-hydration.md). It also shows without that fix.

**Symptom.** A page calls `document.open()`, and then stops the propagation of `pagehide`, `pageshow` and `visibilitychange`. The user
leaves it, sees a newer version on another page, and goes Back within 10 s. The badge shows its earlier verified answer. Seen in Chromium;
not tried in Firefox. The limit of 5 minutes on the age does not depend on these events.

**Cause.** `document.open()` removes the extension's listeners. It adds them again, but after the page's. The only other sign of the
back/forward cache is a gap of over 10 s between two updates.

**Attempt.** Adding the listeners again fixes it for a page that does not stop the events. A full fix needs a signal that is no DOM event.

**Test.** `page-lifecycle.test.ts`, "shows no older version after Back to a rewritten page that stops the transition events" (`todo`).
