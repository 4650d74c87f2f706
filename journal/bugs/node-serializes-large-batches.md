# The Node client sent large lookups one at a time

**Found by** an independent tester of the clients, a model.

**Symptom.** At a round trip of 200 ms, 32 concurrent lookups of 64 companies took 7 s, and the origin answered a third of them.

**Cause.** Such a lookup is a POST. undici holds back a request that is not idempotent, or has a streamed body, while another one runs.

**Fix.** `HostSession` marks requests as idempotent, and passes the body as a string.

**Cost.** None.

**Tests.** `node-connections.test.ts`, "carry concurrent POST requests".
