# `write` enlarged a line of `diff` beyond the limit

**Found by** an independent tester of the moderator's commands, a model. After a company of 4,500 reviews was reinstated, a change of all of
them was refused on every run.

**Cause.** `write` added a precondition for each review that was ever removed.

**Fix.** The [takedown guard](write-undoes-concurrent-takedown.md) adds none. Before log format 4, a line that would exceed the limit
omits the redundant ones.

**Cost.** None beyond the guard.

**Test.** `TakedownTest.largeReinstatedCompanyCanBeChanged`.
