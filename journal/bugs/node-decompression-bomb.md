# A response of 616 bytes kept a Node process busy indefinitely

**Found by** an independent tester of the clients, a model.

**Symptom.** After responses with five layers of gzip, the process used 1.5 cores and never exited.

**Cause.** undici's `fetch` decodes content encodings. Neither an abort nor the size cap stops a decoder that yields no output.

**Fix.** Requests accept only `identity`, and an interceptor fails any other encoding before `fetch` sees it.

**Cost.** None.

**Tests.** `node-connections.test.ts`, "decode no content encoding".
