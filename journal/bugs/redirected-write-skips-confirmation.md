# A redirected `write` did not ask before a large removal

**Found by** an independent tester of the moderator's commands, a model. `diff dump | write -` on a terminal removed 400 records without a
question.

**Cause.** `System.console()` is null if input or output is redirected. Deletes and deleted companies also had separate thresholds, so 200
records could pass.

**Fix.** The commands ask on `/dev/tty`, about the sum.

**Cost.** A script that is started from a terminal is asked too, unless it passes `--yes`.

**Test.** `TakedownTest.redirectedWriteAsksAboutTheSumOfAllRemovals`.
