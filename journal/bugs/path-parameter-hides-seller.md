# A session id in the path hid a seller

**Found by** an independent tester of reported features, a model. `/stores/acme;jsessionid=1` showed a seller without
records, and `/profile;jsessionid=1?id=acme` the marketplace.

**Cause.** Path parameters stayed in their segment.

**Fix.** Both clients cut a segment at the first literal `;` beyond as many as the rule's segment has, so
`/shop;id={seller}` still works.

**Cost.** A seller whose id has a `;` is found only where the URL encodes it; a literal one now ends the id. Deployed
clients keep the bug.

**Test.** `test-vectors/redirects.json`, the "path parameter" cases.
