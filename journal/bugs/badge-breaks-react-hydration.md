# The badge broke a React shop's hydration, and then disappeared

**Found by** an independent tester of the clients, a model.

**Symptom.** On a server-rendered page that calls React 18's `hydrateRoot(document, …)`, React reported errors 418 and 423, discarded
the server's markup and rendered again. That removed the badge, which never returned. Both browsers.

**Cause.** The badge's host was a child of `<html>`, and React tolerates an extra element only at the end of `<head>` or `<body>`.
Nothing added a removed host again.

**Fix.** The host is appended to `<body>` once parsing has ended. Every 500 ms the badge checks whether the page has removed or moved
the host, and then builds a new one. It keeps its controller, so that causes no lookup.

A badge now also returns after `document.open()`, which removes all listeners of the window and the document. Those for `pagehide`,
`pageshow` and `visibilitychange` are therefore added again. Without that, Chromium showed an older version after Back.
[One such case needed another signal](rewritten-page-shows-older-version.md).

**Cost.** The lookup still overlaps the parsing, but the badge is not visible before its end, nor while the page hides its `<body>`.
A page that replaces its `<body>` closes the panel. The badge's benchmark was not repeated.

**Tests.** `page-lifecycle.test.ts`: "follows all of the server's markup in the body, where hydration ignores it", both tests named
"returns without a lookup …", and "shows no older version after Back to a page that has called document.open".
