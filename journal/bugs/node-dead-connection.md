# The Node client kept using a dead HTTP/2 connection

**Found by** an independent tester of the clients, a model.

**Symptom.** After a firewall dropped its established connections, every lookup failed while a new process succeeded.

**Cause.** A timeout reset only the stream, so each retry used the same socket.

**Fix.** A session is retired once requests have waited 4 s in total without a received byte. The total also covers callers with short
deadlines, while one cancelled hedge closes nothing.

**Cost.** A node that is silent for 4 s costs another handshake.

**Tests.** `node-connections.test.ts`, "are replaced after 5 s of silence".
