# A proxy's block page demoted honest mirrors in a browser

**Found by** an independent tester of the policy fixes, a model.

**Symptom.** Behind a block page of 20,000 bytes, one lookup of the extension demoted 4 mirrors for 24 hours.

**Cause.** A preflight's body over the size cap of a signed note was `malformed`, which counts as a forgery.

**Fix.** It is a network error, as it is in a lookup's response.

**Cost.** A mirror that itself sends such a body is not demoted.

**Test.** `availability.test.ts`, "a proxy's block page in response to a preflight demotes no mirror".
