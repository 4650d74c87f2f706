# After a merge, diff removed reviews that the dump had

**Found by** an independent tester of edits, a model. The dump still listed the reviews under the alias. `diff` deleted them at the target, and left them out at the alias.

**Cause.** The merge's deletes counted as takedowns, and `diff` printed each company without regard to the others.

**Fix.** A move is no takedown ([the design](../takedown-records.md)). `diff` stops at a dump with records of an alias, and prints nothing until it has compared everything.

**Cost.** Temporary disk for `diff`'s whole output. One such alias stops the whole run.

**Test.** `TakedownTest.takedownsFollowAMerge`.
