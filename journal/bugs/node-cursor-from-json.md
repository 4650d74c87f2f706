# A cursor that had passed through JSON returned the first page again

**Found by** an independent tester of the clients, a model.

**Symptom.** The base64url text of a cursor gave the first page as a verified answer.

**Cause.** Nothing checked the type, and comparisons with text yield NaN, which passed every check of order.

**Fix.** `lookupCompanies` decodes the text. Any key of a range that is not a `Uint8Array` is a `TypeError`.

**Cost.** None.

**Tests.** `client.test.ts`, "a cursor that has passed through JSON".
