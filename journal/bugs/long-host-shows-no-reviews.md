# A host of over 42 labels was not looked up itself

**Found by** an independent tester of the extension, a model, as a lead: a host of 46 labels with records got "No reviews".

**Cause.** Three ranges for each candidate did not fit one query, so the most specific candidates were dropped.

**Fix.** They get a range of one record instead, and a second query fetches the page if that finds any. A host with about 120
labels whose parent's page needs a further query fails with an error, because the query cannot hold the proof.

**Cost.** None below 43 labels.

**Test.** `site-lookup.test.ts`, "a host with 46 labels …".
