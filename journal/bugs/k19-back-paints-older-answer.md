# After Back, Chromium painted a removed review until the page drew again

**Found by** an independent tester of the extension, a model, in a screencast: 60 to 165 ms on an idle page, and 2 s on one whose
`pageshow` handler ran that long.

**Cause.** Chromium shows a cached page's last frame until the page draws. The badge was removed at `pagehide`, after which no
frame is drawn.

**Fix.** The badge is hidden at `beforeunload`, while the next page loads. It returns when the Navigation API reports a
cancellation, or after 10 s. A first version listened for `navigateerror`, which never reached the content script. In the tester's
three cases, and after a navigation by the browser's address, no frame then had the review.

**Still open.** The fix needs one frame between that event and the page's end. A screencast with a handler of 2 s showed the old
answer for those 2 s in two cases that have none: Forward to a page that was left by Back to another cached page, and the return
to a hidden tab. No event announces a change of tabs, and a hidden page cannot draw. For Forward, the extension could keep each
page that drew no such frame out of the cache. That was not built: the shop's page would lose its state and load again, also in
the usual case that its answer is still current. Firefox was not measured.

**Cost.** The badge is missing for 10 s after a navigation that ends without a cancellation, such as a `mailto:` link or a
response of 204. Each navigation from a shop's page runs a `beforeunload` listener; its delay was not measured.

**Test.** `page-lifecycle.test.ts`, "leaves the screen when a navigation begins …", and the expected failure "has left the screen
before its tab is hidden". Forward has no test: one that observed animation frames passed although the screencast showed the old
frame.
