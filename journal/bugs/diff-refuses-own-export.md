# `diff` and import refused a network's own export

**Found by** an independent tester of the origin's fixes, a model.

**Symptom.** They refused it if its converted ids were not in the order of their dates.

**Cause.** `--ascending-ids` skips the comparison of dates, but an export has converted ids and is read without that flag.

**Fix.** Import and `diff` do not compare the dates of converted ids. `write` [still does](write-skips-id-order-checks.md).

**Cost.** A database's own 20-digit ids that start with 8 or 9 look converted, so these two commands do not compare their dates.

**Test.** `TakedownTest.exportWithConvertedIdsIsAcceptedWhateverItsDates`.
