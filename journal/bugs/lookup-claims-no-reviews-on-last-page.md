# `lookup --after` reported a company without reviews

**Found by** an independent tester of the clients, a model.

**Symptom.** The empty page after the last review said "no reviews (proven absent)".

**Cause.** The formatter did not know that the page had a cursor.

**Fix.** Such a page says "no further reviews".

**Cost.** None.

**Tests.** `LookupCommandTest.onlyAnEmptyFirstPageClaimsThatThereAreNoReviews`.
