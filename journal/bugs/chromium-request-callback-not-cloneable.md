# Every request of the Chromium extension failed

**Found by** the extension's developer, a model, when the browser tests showed "Cannot verify right now". No release had the bug.

**Cause.** `5523afcd` added the callback `onConnected` to the options of the client's `fetch`. The worker posts those options to the
network frame, and a function cannot be cloned.

**Fix.** `frame-fetch.ts` omits the callback, which a browser's `fetch` never calls.

**Test.** Each Chromium test that waits for an answer, such as those of `time.test.ts`.
