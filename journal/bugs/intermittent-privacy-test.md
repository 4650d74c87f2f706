# An intermittent failure of `privacy.test.ts`

**Found by** a developer of the clients, a model.

**Symptom.** On two overloaded cores, the case "a network error logging policy in an answer" failed in 1 of 39 runs: after the restart, the extension asked the tracking mirror again.

**Cause** (inferred; the failing run had no trace). The test took the browser's first report as proof that the extension had seen and stored the header.
Traces of passing runs show that the mirror often gets only a directory or time request, which races with another mirror's and can be cancelled. docs/privacy.md states that such headers go unseen.

**Fix.** The test waits for the stored exclusion before it closes the page, and fails if none appears. Its assertions are unchanged.
An independent reader found that it no longer covers a cancelled request by chance. The original check is back as the case "in a cancelled request", an expected failure.
It delays the frame's reply until the worker has cancelled the request. No report follows the restart, but the extension asks that mirror again.

**Not fixed.** Reading a late reply's headers would only narrow the race, because the cancellation can also arrive between the network stack and the frame. Never cancelling a request before its headers
would leave connections to silent mirrors open. Neither was built: a mirror can hide `NEL` in a redirect anyway, which is a known issue.
