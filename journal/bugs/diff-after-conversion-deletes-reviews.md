# After an id conversion, `diff` without `--ascending-ids` deleted the reviews

**Found by** an independent tester of the origin's fixes, a model.

**Symptom.** It exited 1 but printed only deletes. Writing them removed all 5 reviews, and a repeat with the flag restored none.

**Cause.** The conversion's deletes count as takedowns, so the puts were left out. `DiffCommand` dropped the paired delete only in the forward direction.

**Fix.** `IdConversionMatcher` stops `diff` when the dump adds an id whose converted key it deletes, and names the flag. It holds such deletes until their company ends, so none is printed first.

**Cost.** Converting ids back needs `--allow-reused-id`. `diff` also keeps the added integer keys of one company in memory.

**Test.** `TakedownTest.diffWithoutTheFlagAfterAnIdConversionDeletesNoReview`.
