# `write` refused the output of `diff`

**Found by** an independent tester of the moderator's commands, a model. Two edited reviews, of which the older had the later date, stopped
the whole reconciliation.

**Cause.** `write` judged the order of a company's ids by the few changed reviews. Its advice then converted the keys a second time.

**Fix.** Dates are not compared for the lines that `diff` marks after it has checked the whole
company. A converted id is refused by `--ascending-ids`.

**Cost.** A precondition per marked line. A first attempt [exempted too much](write-skips-id-order-checks.md).

**Test.** `TakedownTest.writeAcceptsTheDifferenceAfterDatesChange`. `ModeratorIntentTest.convertedIdIsNotConvertedAgain`.
