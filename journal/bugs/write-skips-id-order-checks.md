# `write` accepted ids that sort wrongly

**Found by** an independent tester of the takedown fixes, a model. It accepted create-only puts and 20-digit ids that ascend with their
dates, and a converted id beside unconverted ones.

**Cause.** To [accept the output of `diff`](write-refuses-diff-output.md), `write` exempted all conditional puts and converted keys.
Other writers produce those too.

**Fix.** The exemptions are gone. `diff` marks the lines whose company it has checked (`IdOrderMarker`). The marker is a precondition that
always holds, so the lines remain ordinary transactions.

**Cost.** One more precondition in each line of `diff` that puts an integer id.

**Test.** `TakedownTest.createOnlyPutsThatSortOldestFirstAreRefused` and `convertedIdBesideUnconvertedOnesIsRefused`.
`writeAcceptsTheDifferenceAfterALateApproval` covers the marker.
