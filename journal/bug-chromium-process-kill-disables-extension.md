# After its process was killed, the Chromium extension did not start again

**Found by** an independent tester of the extension, a model. Six shop pages in the 120 s after a SIGKILL got no badge. 0.4.0
recovered.

**Cause.** Chromium restarts a worker, but unloads an extension whose process dies with a document open. The offscreen document
was never closed.

**Fix.** The worker closes it 1 s after the last request (`offscreen-document.ts`). Open tabs now carry the time proof across
worker restarts, as in Firefox. A kill during a request (an expected failure in `faults.test.ts`) still unloads the extension until it is reloaded.

**Rejected.** Sending requests from the service worker needs no document at all, but what a mirror stores there outlasts a browser
restart.

**Cost.** Connections end with the document. In one pair of `bench browser` runs of 12 samples on a busy machine, a warm lookup's
p50 rose from 56 to 188 ms, and its round trips from 1 to 3, which is now the limit in `counts.test.ts`. Parsed to badge, p50: 0
to 31 ms with the worker running, 0 ms in both with it stopped, and 95 to 101 ms on the instant page. A restarted worker needs a
new time proof if no tab has stayed on its page.

**Test.** `faults.test.ts`, "starts again after its idle process is killed".
