# `write` put back a review that was taken down while it ran

**Found by** an independent tester of the moderator's commands, a model. A takedown was acknowledged in version 40, and a put of the same
review from a long file in version 99.

**Cause.** `write` asked for the removed keys once, before it sent anything, and made only those puts conditional.

**Fix.** From log format 4, the state machine evaluates `TakedownGuard` at the put's position in the log, and sees the deletions of the
unsealed version. A request asks for it in a header, which 0.5.0 ignores; it would reject a new JSON member. Under earlier formats, `write`
still adds its preconditions.

**Cost.** A new log entry tag. A guarded put makes up to 7 metadata reads on the apply thread, 9 with an integer id, and up to 47 with a
converted one. It reads records only if one of those finds a removal.

**Test.** `TakedownTest.takedownAfterTheChecksOfWriteIsNotUndone`.
