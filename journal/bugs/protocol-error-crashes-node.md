# An invalid HTTP/2 frame ended a Node process with concurrent large lookups

**Found by** an independent tester of the clients, a model.

**Symptom.** A mirror's `PUSH_PROMISE` caused an uncaught `ERR_HTTP2_INVALID_SESSION`.

**Cause.** undici started [a queued POST](node-serializes-large-batches.md) on the destroyed session, within an event handler.

**Fix.** Those requests are no longer queued.

**Cost.** None.

**Tests.** `node-connections.test.ts`, "carry concurrent POST requests".
