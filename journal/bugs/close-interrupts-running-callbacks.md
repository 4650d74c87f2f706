# Java's `close` interrupts callbacks that are still running

**Found by** an independent tester of the fixes, a model. **Open.**

**Symptom.** `close()` interrupts the running callbacks of lookups that have already completed, so a blocking call in one can fail.

**Cause.** A lookup's future is completed on the client's executor, which then runs its callbacks. `close` calls `shutdownNow` to end the searches, and that interrupts all of the executor's threads.
The [earlier](close-in-callback-throws.md) [fixes](concurrent-close-throws.md) protect only the thread that runs `close`.

**Fix.** None was tried. Futures could be completed outside that executor.

**Workaround.** Wait for the callbacks before `close`, or register them with an `Async` method, such as `thenApplyAsync`. With either, the test's callback was not interrupted.

**Test.** The expected failure `ConcurrentLookupTest.knownIssueCloseDoesNotInterruptARunningCallback`.
