# A redirect could tag an installation unseen

**Found by** the extension's developer, a model, while testing the credentialless frame. Chromium reported requests to the address
in a redirect's `NEL` until it exited, and Firefox kept using a mirror whose redirect had an `Alt-Svc` for another host.

**Cause.** `fetch` does not expose the headers of a redirect, but the browser obeys them.

**Fix.** In Chromium the policy now ends [with the idle offscreen document](bug-chromium-process-kill-disables-extension.md). In
Firefox the extension reads its own responses' headers with `webRequest`, and excludes the mirror.

**Not fixed.** Chromium still reports the first contact, with the real `Accept-Language`; [removing the header does not prevent
that](extension-design.md#network-error-logging). In Firefox an HTTP/2 `ALTSVC` frame is no header, so `webRequest` has no field
for it, and an alternative port on the same host is allowed because HTTP/3 needs one. Neither Firefox case was reproduced.

**Cost.** The `webRequest` permission in Firefox.

**Test.** `privacy.test.ts`, "reports no lookup after an idle period …" and "in firefox excludes a mirror that names another host
in the Alt-Svc of a redirect".
