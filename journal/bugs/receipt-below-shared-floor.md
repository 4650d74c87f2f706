# A receipt was below the floor of a shared state file

**Found by** an independent tester of the lookups' fixes, a model. One process accepted a takedown and exited. Another, which was
already running, then asked for a receipt, and returned a replayed version 17 with the review although the file had version 28.
The previous release did not.

**Cause.** Since receipts raise the floor only when they return, nothing read the state file before that, and an overtaken
receipt is returned by design.

**Fix.** A receipt's lookup begins by reading the state file, so its queries have that floor.

**Cost.** One file read per receipt.

**Test.** `MultiQueryLookupTest.receiptIsNotBelowTheFloorThatAnotherProcessHasStored`.
