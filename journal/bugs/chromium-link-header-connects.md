# A mirror's `Link` header made Chromium connect to any address

**Found by** an independent tester of the extension, a model. Each answer with `rel=preconnect` opened a connection to a listener
that was no node.

**Cause.** A document obeys resource hints in the responses to its `fetch` calls.

**Fix.** The network frame sends its requests from a dedicated worker, which does not. Audits and the extension also count such a
`Link` as a tracking header.

**Cost.** One more message per request, and a worker start per offscreen document.

**Test.** `privacy.test.ts`, "opens no connection to an address in a mirror's Link header".
