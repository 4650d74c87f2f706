# An answer that no lookup returned raised the floor

**Found by** an independent tester of the client libraries, a model. One mirror answered the first query for an alias and stopped.
The other was honest but 10 s behind, and from then on every lookup failed, in both libraries.

**Cause.** Each query of an alias or filtered lookup was a complete search, which committed its root.

**Fix.** [One answer per lookup](../one-answer-per-lookup.md). A receipt raises the floor only once it is returned.

**Cost.** None in bytes or round trips.

**Test.** `MultiQueryLookupTest`; `address-lookup.test.ts`, "an alias lookup continues at a version below its first answer";
`site-model.test.ts`.
