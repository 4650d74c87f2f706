# The Node client never closed its connections

**Found by** an independent tester of the clients, a model.

**Symptom.** 70 s after 50 clients were closed, 51 connections were open and sending PINGs.

**Cause.** Nothing owned undici's agents.

**Fix.** Each host has a `HostSession`, which closes its sockets, handshakes and name queries. Three idle ones are kept, without PINGs, and
`close` retires all.

**Cost.** A fourth node needs a new handshake, as in Java.

**Tests.** `node-connections.test.ts`, "end when the client is closed" and the next two.
