# In the private mode, a subdomain with reviews showed its parent's score

**Found by** an independent tester of the extension, a model, in real browsers. A tenant with three one-star reviews and no score
had its platform's 4.8 on the closed badge.

**Cause.** The query for scores asks for no reviews, and their absence from the answer was read as a host without records.

**Fix.** A parent's score is shown only from an answer that proves each nearer host empty ([One answer per
lookup](../one-answer-per-lookup.md)).

**Cost.** A second round trip for a private score that comes from a parent, and a third if the subdomain turns out to have
reviews. The relay can count them, which docs/privacy.md says.

**Test.** `site-model.test.ts`, for a score.
