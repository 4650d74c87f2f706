# A page that rewrote itself could keep an older version after Back

**Fixed. Found by** a developer, a model, while fixing [the hydration bug](badge-breaks-react-hydration.md). It also showed without that fix.

**Symptom.** A page called `document.open()`, and then stopped the propagation of `pagehide`, `pageshow` and `visibilitychange`. The user
left it, saw a newer version on another page, and went Back within 10 s. The badge showed its earlier verified answer, in Chromium and
in Firefox. The limit of 5 minutes on the age does not depend on these events.

**Cause.** `document.open()` removes the extension's listeners. It adds them again, but after the page's. The only other sign of the
back/forward cache was a gap of over 10 s between two updates.

**Fix.** The badge also uses a signal that the page cannot stop: a `PerformanceObserver` for `visibility-state` entries in Chromium, and
`visibilitychange` of the badge's own frame in Firefox. The answer then returns only if the worker confirms that it is not below the floor,
as after a tab switch. That check uses no network, and a closed badge in click mode sends no lookup.

**Not measured.** Chromium delivers the entries in a task, so on such a page the earlier answer may be painted briefly after Back.

**Second case.** In Firefox the signal needs the frame. If such a page also removes the badge's host as the user leaves, the next overlay showed the
earlier answer (test "… also removes the host on pagehide"). The rewrite itself removes the host: an independent tester of the fixes,
a model, saw the older answer in 4 of 4 trials that left the page 60 ms after it.
A call of `recordInterruption` for each replaced overlay was tried and undone. The tester's script then passed, but the test "returns without a lookup after
the page has rendered again" failed, for a reason that was not examined. It would also let a page cause a lookup whenever the floor has risen.

**Second fix.** In Firefox, the worker confirms the answer for each new overlay, the first included, so nothing depends on an event. It compares with the newest version
that it has accepted for the page's registrable domain (`DomainVersions`), not with the floor, which any other shop's lookup raises. The table is in the worker's memory and keeps a
domain for a minute. A domain without an entry gets an upper bound, the floor at the worker's start or the newest dropped entry, so forgetting costs at most a lookup.
A table in session storage would avoid that lookup, but would list the visited shops. Chromium's signal needs no overlay, so its badge skips the message.

**Failed attempt.** Adding the listeners again fixed it only for a page that does not stop the events.

**Test.** `page-lifecycle.test.ts`, "shows no older version after Back to a rewritten page that stops the transition events", in both browsers;
`answer-controller.test.ts`, "a recorded interruption …".
