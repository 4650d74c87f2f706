# `write` refused the output of `diff`

**Found by** an independent tester of the moderator's commands, a model. Two edited reviews, of which the older had the later date, stopped
the whole reconciliation.

**Cause.** `write` judged the order of a company's ids by the few changed reviews. Its advice then converted the keys a second time.

**Fix.** Dates are not compared for converted keys, or for conditional puts, which is what `diff` writes after it has checked the whole
company. A converted id is refused by `--ascending-ids`.

**Cost.** `write` no longer notices from dates alone that the ids of conditional puts ascend.

**Test.** `TakedownTest.writeAcceptsTheDifferenceAfterDatesChange`. `ModeratorIntentTest.convertedIdIsNotConvertedAgain`.
