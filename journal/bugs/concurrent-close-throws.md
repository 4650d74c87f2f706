# One of two overlapping calls of Java's `close` threw

**Found by** an independent tester of the clients, a model.

**Symptom.** If a lookup's callback and another thread closed the client at once, the callback's call threw `ClosedByInterruptException` in 16 of 20 tries.

**Cause.** The [earlier fix](close-in-callback-throws.md) cleared only the interrupt of the thread's own `shutdownNow`. The other call's interrupted it while it stored the state.

**Fix.** A lock serializes the calls. The tester's case now fails in 0 of 20 tries.

**Cost.** The second call waits for the first. As before, `close` interrupts callbacks that run on the client's other threads, so one that waits in `close` returns with its interrupt status set.

**Test.** `ConcurrentLookupTest.concurrentCloseDoesNotInterruptCloseInACallback`.
