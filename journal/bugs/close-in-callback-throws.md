# Java's `close` threw in a lookup's callback

**Found by** an independent tester of the clients, a model.

**Symptom.** `close()` in `thenRun` or `whenComplete` threw `ClosedByInterruptException`, also in 0.5.0.

**Cause.** Callbacks run on the client's executor, so `shutdownNow` interrupted the closing thread before it stored the state.

**Fix.** `close` clears that interrupt. It restores an earlier one after it has stored the state.

**Cost.** Another thread's interrupt that arrives during `shutdownNow` is lost.

**Test.** `ConcurrentLookupTest.closeInALookupCallbackDoesNotInterruptItsThread`.
