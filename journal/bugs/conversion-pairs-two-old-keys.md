# Converting an id that was stored as both 7 and 007 lost the review

**Found by** reading the code; a test then showed it.

**Symptom.** In a large company, `write` deleted both keys and refused the later line with the put.

**Cause.** `IdConversionMatcher` took the two deletes for a pair, so the put could fall into another transaction, where it undid a takedown.

**Fix.** A group has every form of an id.

**Cost.** None.

**Test.** `TakedownTest.idThatIsStoredWithAndWithoutLeadingZerosIsConvertedInOneTransaction`.
