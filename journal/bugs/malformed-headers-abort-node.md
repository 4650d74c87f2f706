# Header blocks without a status aborted a Node process

**Found by** an independent tester of the clients, a model.

**Symptom.** During a scan of 200 such mirrors, 12 of 12 processes ended with SIGABRT in the garbage collector. Release 0.5.0 closed no connection, and survived.

**Cause.** (Inferred from the assertion and the fix's effect.) Node frees a closed stream, with its undelivered headers, in a later iteration of the event loop, and asserts that
this has happened when it collects the session.

**Fix.** `startRetainedSession` keeps the native session for two iterations after its socket has closed. Only `async_hooks` exposes that object. The script's six processes now survive.

**Cost.** None measured.

**Tests.** `node-connections.test.ts`, "do not abort the process if they close after a header block without a status".
