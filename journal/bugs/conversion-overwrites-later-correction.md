# An id conversion overwrote a correction

**Found by** an independent tester of edits, a model. A review was corrected between `diff --ascending-ids` and `write`, and got its earlier text back.

**Cause.** Only the puts of `diff` were conditional, and the converted key was still absent.

**Fix.** Every line of `diff` has `if_unchanged_since` with the export's version, which covers its deletes too.

**Cost.** `diff`'s output needs log format 5 or later.

**Test.** `TakedownTest.idConversionDoesNotOverwriteALaterCorrection`.
