# After an id conversion, `diff` without `--ascending-ids` deletes the reviews

**Found by** an independent tester of the origin's fixes, a model. **Open;** no fix was attempted.

**Symptom.** It exits 1 but prints only deletes. Writing them removed all 5 reviews, and a repeat with the flag restored none.

**Cause.** The conversion's deletes count as takedowns, so the puts are left out. `DiffCommand` drops the paired delete only in the forward direction.

**Test.** The expected failure `TakedownTest.diffWithoutTheFlagAfterAnIdConversionDeletesNoReview`.
