# `lookup` printed an older version after a newer one

**Found by** an independent tester of the clients, a model.

**Symptom.** With several companies and one oversized review, the printed versions decreased.

**Cause.** A truncated page was repeated at a later version, which was not recorded as printed.

**Fix.** Each printed page records its version. The rest of a batch is repeated if it is older.

**Cost.** At most one more request per truncated page and batch.

**Tests.** `LookupCommandTest.versionsDoNotDecreaseAfterATruncatedPage`.
