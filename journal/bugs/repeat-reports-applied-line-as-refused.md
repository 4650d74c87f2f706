# A repeated `write` reported an applied line as refused

**Found by** an independent tester of the moderator's commands, a model. After `unknown` and a further takedown, the repeat with
`--id-prefix` got "the id was already used".

**Cause.** The preconditions that `write` added depended on the takedowns at the time of the run, and were part of the content hash.

**Fix.** The [takedown guard](write-undoes-concurrent-takedown.md) is outside the content hash. A line whose
earlier form cannot be reconstructed is reported as `unknown`.

**Cost.** None beyond the guard.

**Test.** `TakedownTest.repeatReturnsTheFirstOutcomeAfterFurtherTakedowns`.
