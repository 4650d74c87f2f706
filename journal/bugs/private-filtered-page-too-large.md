# A private, filtered page of large reviews always failed

**Found by** an independent tester of clients' records, a model.

**Symptom.** Fifty matching reviews of 120 KB got status 413 from every gateway.

**Cause.** Each review is a range of its own, so no byte budget shortens the page, and a private response ends at 4 MiB.

**Fix.** A private, filtered page asks for at most 25 reviews, which always fit, and returns a cursor. Halving after a 413 was not built: that status is the gateway's word, and tells the relay about the reviews' size.

**Cost.** More than 25 small reviews take a further page. A private batch of over 30 companies whose scores are all near 128 KiB still fails.

**Tests.** `PrivateLookupTest.filteredPageIsShortenedToFitAResponse`, and "asks for no more filtered reviews" in `private-lookup.test.ts`. `batchWhoseAnswerExceedsOneResponseIsAnswered` is expected to fail.
