# A short-lived Node client never refreshed its directory

**Found by** an independent tester of the clients, a model.

**Symptom.** A program that opened a client, made one lookup and closed it knew one mirror after seven simulated days, and failed when that mirror did.

**Cause.** `close` aborted the refresh that the lookup had started. Only the Java client waited for it.

**Fix.** `close` waits up to 2.5 s for a running refresh.

**Cost.** That wait, when a refresh is due.

**Tests.** `client.test.ts`, "completes although the client is closed right after the lookup".
