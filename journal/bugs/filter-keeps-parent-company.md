# With a filter, the badge kept another company's score

**Found by** an independent tester of the extension, a model, in real browsers. After a subdomain got a score of its own, or a
marketplace a seller rule, a filtered view went on showing 4.8 at every later version.

**Cause.** A filter and a next page asked only for the company of their cursor.

**Fix.** They take the same step as every further query, with the redirect records and the nearer hosts ([One answer per
lookup](../one-answer-per-lookup.md)). If the company is another one, the worker returns its first page, and the view drops its
cursors. An existing test expected an absence in that case, and now expects that first page.

**Cost.** 51 more bytes in each such query for a plain domain, and 130 to 190 in its answer.

**Test.** `site-model.test.ts`, for a filter and a next page.
