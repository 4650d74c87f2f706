# One mirror aborted the Node process with HTTP/2 ORIGIN frames

**Found by** an independent tester of the clients, a model.

**Symptom.** After 259 MB of frames on an idle connection, the process ran out of heap.

**Cause.** Node keeps every name, and nothing bounded the bytes outside responses.

**Fix.** A session compares its sockets' received bytes with the delivered bodies every 50 ms. It is retired at a difference of 256 KiB, and
closed at 512 KiB plus 256 KiB per pending request.

**Cost.** Headers count too, so a busy connection is renewed after each 256 KiB of them.

**Tests.** `node-connections.test.ts`, "end in a flood of ORIGIN frames".
