# A burst of lookups stopped a client from returning any answer

**Found by** an independent tester of the clients, a model.

**Symptom.** 3,000 concurrent lookups in Node gave no answer in 260 s.

**Cause.** Nothing bounded the searches. Waits inside the client counted as slow nodes, so each search asked more nodes, which lengthened
the waits.

**Fix.** Both clients run at most 32 searches. Further lookups wait in arrival order before their timers start, and can be cancelled. In
Java, an exception of the `AttemptListener` hung its search, which would now also hold a permit; it is logged instead.

**Cost.** One client completes at most 32 lookups per round trip. It also caused [a regression](stuck-searches-block-other-lookups.md).

**Tests.** `ConcurrentLookupTest`; `client.test.ts`, "a burst of lookups".
