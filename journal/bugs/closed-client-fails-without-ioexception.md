# A closed Java client failed lookups with undocumented exceptions

**Found by** an independent tester of the clients, a model.

**Symptom.** `close` failed queued lookups with a bare `InterruptedException`, and a lookup after `close` threw `RejectedExecutionException` at once. The Javadoc names only `IOException`s.

**Cause.** `startSearch` passed on the exceptions of its executor's shutdown.

**Fix.** After the shutdown, both fail the lookup's future with an `IOException`, "the client is closed".

**Cost.** A program that retries every failed future without a limit is no longer stopped by an exception after `close`.

**Tests.** `ConcurrentLookupTest.closeFailsQueuedLookupsWithIoException` and `lookupAfterCloseFailsWithIoException`.
