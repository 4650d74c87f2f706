# Import, `write` and `diff` stored values that the extension cannot show

**Found by** a review of release 0.6.0. A quoted rating, `1` for true, a database's wrapper object or a date in milliseconds was stored silently, and shown as raw JSON or without stars.

**Cause.** Only the `review` commands checked values.

**Fix.** All commands use `ValueForms`. The bulk commands check whatever starts like a JSON object, and store any other text as before.

**Cost.** Each value is parsed. Importing 300,000 records on three cores of a busy shared machine took 3% to 29% longer than with 0.6.0 in six alternating pairs, with a median
of 19%. The check was a tenth of the Java samples in a profile, and with `--allow-any-value` the time was within 11% of 0.6.0's. A streaming parser that skips the strings was not tried.

**Tests.** `InputRulesTest`, `ModeratorIntentTest.bulkCommandsListMalformedValuesAndWriteNothing`.
