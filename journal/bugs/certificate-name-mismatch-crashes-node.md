# A mirror whose certificate named another host crashed Node clients

**Found by** an independent tester of the client fixes, a model.

**Symptom.** 8 of 8 processes ended with an uncaught assertion of undici, although healthy nodes answered. No release had the bug.

**Cause.** For that error code, undici fails the pending requests but counts them as running. The second failed connection of the same `Client` then asserts.

**Fix.** `HostSession` passes every connection error to undici without its code, so that all take the general path.

**Cost.** None.

**Tests.** `node-connections.test.ts`, "fail each time, without a crash, if the certificate names another host".
