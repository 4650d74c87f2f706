# After its process was killed, the Chromium extension did not start again

**Found by** an independent tester of the extension, a model. Six shop pages in the 120 s after a SIGKILL got no badge. 0.4.0
recovered.

**Cause.** Chromium restarts a worker, but unloads an extension whose process dies with a document open. The offscreen document
is never closed.

**Not fixed: Chromium does not allow it.** In its source, `ExtensionService::OnExtensionHostRenderProcessGone` terminates the extension whenever the process of a hosted document ends,
deliberately, so that none is left half running. No event can start the worker afterwards, and `BackgroundContentsService` restarts only component and force-installed extensions by itself.
The user must reload the extension or restart the browser.

**Failed attempt.** `19ddc0c1` closed the document 1 s after the last request, and read the clocks of tabs instead. The extension then
survived a kill while idle, but not during a request. It was undone, because it [accepted an expired
root](chromium-clock-step-accepts-expired-root.md) after a clock step. Connections also ended with the document: in one pair of
`bench browser` runs of 12 samples on a busy machine, a warm lookup's p50 rose from 56 to 188 ms, and its round trips from 1 to 3.

**Rejected.** Sending requests from the service worker needs no document at all, but loses the same clock, and what a mirror stores
there outlasts a browser restart.

**Tests.** Expected failures in `faults.test.ts`: "starts again after its idle process is killed" and "starts again after its
process is killed during a request".
