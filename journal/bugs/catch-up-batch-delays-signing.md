# A follower's catch-up delayed signing by over 5 s

**Found by** the `lossy-links` scenario: after a leader was killed at 3% loss in an overload, its successor signed nothing for 5,039 ms. The limit is 5,000.

**Cause, inferred.** Six further runs did not repeat the failure, but a trace of their 3,300 batches showed one way to it. A follower that had been cut off got
batches of 8 MiB, which took 4.0 to 6.5 s each; no other batch took over 3.4 s. A batch is acknowledged as a whole, so while a majority needs that follower,
several seconds of seals commit at once.

**Fix.** A pipelined batch has at most 512 KiB, and a full one is followed at once by the next. The bytes in flight are unchanged.

**Test.** `CatchUpTest.laggingFollowerGetsSmallBatches`.
