# A seller's page failed with the lookup of another seller

**Found by** an independent tester of the extension, a model, by reading.

**Cause.** The worker shared a running lookup among all pages of a host, and compared the seller only after a success.

**Fix.** Running lookups are shared by host and path. Finished answers are reused as before.

**Cost.** Two visible windows that open different pages of one shop at the same moment each send a lookup.

**Test.** `redirect-lookup.test.ts`, "a seller's page does not wait for the lookup of another seller".
