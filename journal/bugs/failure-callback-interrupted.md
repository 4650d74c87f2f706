# The Java client interrupted a failed lookup's callback

**Found by** an independent tester of the clients, a model.

**Symptom.** While a thread waited in `join` or `get` on a lookup that failed, the lookup's callback was interrupted: a fallback lookup in it threw `InterruptedException` in 15 of 20 tries. Release 0.5.0 has the same code.

**Cause.** `startSearch` cancelled the search's task after every failure, also the search's own. The woken thread ran that cancellation while the search's thread ran the callback.

**Fix.** One atomic flag decides whether the search completes the future or the caller's completion cancels the search. The tester's case now fails in 0 of 20 tries.

**Cost.** None known.

**Test.** `ConcurrentLookupTest.failedLookupDoesNotInterruptItsCallback`.
