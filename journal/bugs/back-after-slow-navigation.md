# The badge returned before a navigation had ended, so Back painted it

**Found by** an independent tester of [that fix](k19-back-paints-older-answer.md), a model. In Chromium, a page that was busy for
2 s after Back showed a removed review for those 2 s if the next page had taken over 10 s, or if the page had called
`history.replaceState` meanwhile.

**Cause.** The timeout showed the badge whether or not the navigation was pending. `replaceState` aborts the signal of the
`navigate` event, which was taken for a cancellation.

**Fix.** At each timeout the badge asks the worker whether its tab is loading, and then stays hidden. An abort that another
`navigate` event follows at once changes nothing.

**Still open.** A page that stops `beforeunload` in an earlier listener keeps the badge in its last frame. That has no test.

**Cost.** After a `mailto:` link or a cancellation that follows `replaceState`, the badge stays hidden for as long as a frame of
the page is loading. Not measured.

**Test.** `page-lifecycle.test.ts`, "stays hidden during a slow navigation …".
