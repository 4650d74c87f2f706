# A dump that was cut off removed most records

**Found by** a review of release 0.6.0. Without a terminal, `diff | write` removed 1,470 of 1,500 records. All counted as takedowns, so a complete dump did not bring them back.

**Cause.** A script needed `--yes` only for whole companies. Records that a file lists one by one were taken to be deliberate, but `diff` lists whatever a dump lacks.

**Fix.** Over 100 removals in one run need a confirmation, however they are listed. [`revert`](../revert.md) undoes a run that was confirmed by mistake.

**Cost.** Scripts that remove that many on purpose, such as an id conversion, need `--yes`.

**Test.** `TakedownTest.cutOffDumpRemovesNothingWithoutConfirmation`.
