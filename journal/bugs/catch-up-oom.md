# A follower kept its whole backlog on the heap

**Found by** an independent tester of the origin, a model.

**Symptom.** A follower with a 768 MiB heap exited with `OutOfMemoryError` while it caught up on 955 MB of log.

**Cause.** Ratis retains each appended entry until it is applied, and the leader sent as fast as the follower stored.

**Fix.** `ApplyBackpressure` delays, and after 1 s refuses, an append while the committed and unapplied entries exceed 64 MiB or a sixteenth of the heap. Heartbeats
pass. Uncommitted entries do not count, because their commit can need the next append.

**Cost.** If a majority applies more slowly than the leader, it now limits the write rate.

**Tests.** `CatchUpTest.followerTakesNoEntriesWhileTooManyCommittedOnesAreUnapplied`.
