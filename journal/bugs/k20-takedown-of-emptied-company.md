# The takedown of an emptied company left no trace

**Found by** a review of the code, and reproduced by an independent tester of edits, a model. `takedown-company` failed after a cut-off dump had emptied the company, and `revert` restored it.

**Cause.** The command refused an empty company locally, and the origin recorded no refused `delete_company`.

**Fix.** The command always sends it, under `empty_companies`. The refusal counts as a takedown if the company has had records, so a misspelled name still blocks nothing.

**Cost.** None known.

**Test.** `RevertTest.takedownsThatWereRefusedForAnyReasonStay`, `TakedownTest.completeDumpRestoresWhatACutOffOneRemovedUnlessItWasTakenDownSince`.
