# Converting ids back stored reviews twice between transactions

**Found by** reading the code; a test then showed it.

**Symptom.** `diff --allow-reused-id` converted the ids of 4,500 reviews back. After its first transaction, the company had 8,500 reviews.

**Cause.** `IdConversionMatcher` paired a put with its delete only in the forward direction. Unconverted keys sort first, so their puts filled a transaction of their own.

**Fix.** With that flag, the put of an unconverted key waits until its company ends, and is printed with the delete of its converted key. Its value waits in a temporary file.

**Rejected.** Deleting the converted key with every such put, stored or not, would record takedowns in a network that was never converted.

**Cost.** With that flag, temporary space for one company's added reviews, and memory for their keys.

**Test.** `TakedownTest.reverseIdConversionStoresEachReviewOnceAfterEveryTransaction`.
