# A redirect could tag an installation unseen

**Found by** the extension's developer, a model, while testing the credentialless frame. Chromium reported requests to the address
in a redirect's `NEL` until it exited, and Firefox kept using a mirror whose redirect had an `Alt-Svc` for another host.

**Cause.** `fetch` does not expose the headers of a redirect, but the browser obeys them.

**Fix.** In Firefox the extension reads its own responses' headers with `webRequest`, and excludes the mirror.

**Failed attempt.** In Chromium, [closing the idle offscreen document](chromium-process-kill-disables-extension.md) ended the policy
1 s after the last request. It was undone, because it [caused a wrong answer](chromium-clock-step-accepts-expired-root.md).

**Not fixed.** In Chromium a redirect's policy lasts until the browser exits, and any first contact is reported
with the real `Accept-Language`; [removing the header does not prevent
that](../extension-design.md#network-error-logging). In Firefox an HTTP/2 `ALTSVC` frame is no header, so `webRequest` has no field
for it, and an alternative port on the same host is allowed because HTTP/3 needs one. Neither Firefox case was reproduced.

**Cost.** The `webRequest` permission in Firefox.

**Test.** `privacy.test.ts`, "in firefox excludes a mirror that names another host in the Alt-Svc of a redirect". Expected failures
there: "reports no lookup after an idle period …" and "sends no language in the report of a first contact".
