# The Java client wrote a file after `close`

**Found by** one failed run of `FailoverTest.demotionSurvivesARestart`, which could not delete its directory.

**Cause** (by reading). `close` interrupts the background tasks and waits for the queued hints. A task that ends later, such as a probe, queued another.

**Fix.** `HintStore` ignores hints after that wait. They are only caches.

**Test.** `HintStoreTest`.
