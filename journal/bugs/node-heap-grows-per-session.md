# Node retained the connections that a mirror had closed

**Found by** an independent tester of the clients, a model.

**Symptom.** The heap grew by about 17 KiB per closed session.

**Cause.** The host's close signal kept a listener for each socket, and undici's 300 s timers kept each failed stream.

**Fix.** The listener ends with the socket, and those timers are off: the client gives each request a deadline. The script's heap no longer grows.

**Cost.** A program that calls the result of `createNodeFetch` itself needs its own timeout.

**Tests.** `node-connections.test.ts`, "are freed after the node has closed them".
