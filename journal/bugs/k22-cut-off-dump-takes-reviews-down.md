# A cut-off dump took reviews down for ever

**Found by** a review of the code, and reproduced by an independent tester of edits, a model. A dump lost its last 100 lines, which needs no confirmation, and the next complete dump did not restore them.

**Cause.** The deletes of `diff` were takedowns.

**Fix.** Its lines have `restorable_deletes`, and a later `diff` puts those reviews again unless a takedown has named them since ([the design](../takedown-records.md)). Other writers are still refused.

**Cost.** An outdated dump also restores what only `diff` removed. After a restore from mirrors, earlier removals count as takedowns.

**Test.** `TakedownTest.completeDumpRestoresWhatACutOffOneRemovedUnlessItWasTakenDownSince`.
