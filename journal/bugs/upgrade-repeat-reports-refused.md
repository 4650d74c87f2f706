# After the upgrade, a repeat of an applied line was reported as refused

**Found by** an independent tester of the takedown fixes, a model. Release 0.5.0 had applied a line with two puts, one of a reinstated
review. Either release's repeat got "the id was already used".

**Cause.** `/v1/admin/removed-keys` no longer listed keys that are stored again, so `write` could not reconstruct the preconditions of the
first run.

**Fix.** The route lists them again. If further takedowns make the first form ambiguous, `write` reports `unknown` under every log format.

**Cost.** An id that is reused for another line is `unknown` instead of `refused` if that line puts two or more reviews that were once
deleted.

**Test.** `TakedownTest.repeatOfALineThatThePreviousReleaseAppliedIsNeverRefused`.
