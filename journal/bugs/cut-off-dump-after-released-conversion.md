# A cut-off dump removed reviews for ever after an earlier id conversion

**Found by** an independent tester of the takedown fixes, a model. The previous release had converted the ids. After the upgrade, `diff` reported the reviews that a cut-off dump
had removed as taken down.

**Cause.** Before log format 6, a conversion's delete was a takedown of the unconverted key. The guard counted it, although the converted key had been published since.

**Fix.** A dump may always restore the very key that was withdrawn. Every later takedown of any form clears that withdrawal, so none is lifted.

**Cost.** None known.

**Test.** `TakedownTest.completeDumpRestoresAReviewWhoseOtherFormWasDeletedEarlier`.
