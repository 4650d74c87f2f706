# `diff` and import refuse a network's own export

**Found by** an independent tester of the origin's fixes, a model. **Open;** no fix was attempted.

**Symptom.** They refuse it if its converted ids are not in the order of their dates. `--allow-unordered-ids` accepts it.

**Cause.** `ReviewOrder.compareDates` also checks converted keys.

**Test.** None yet.
