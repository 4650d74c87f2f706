# After an update, a seller's id was sent under a consent that excluded it

**Found by** an independent tester of the extension, a model, in real browsers. The earlier consent page said that no path is
sent. After the update no new one opened, and a seller's page was looked up by its id.

**Cause.** The stored choice did not record which text it answered.

**Fix.** It is stored with the disclosure's version. With an older one or none, an update opens the consent page, and the worker
refuses a lookup that needs a seller's id or a filter. The panel says why. Turning all lookups off until then would have ended
what the user did agree to, and showing the marketplace's score would have put another company's score on the seller's page.

**Cost.** Everyone who updates is asked once, including those who have seen today's text: both earlier releases call themselves
0.6.0, and stored no version.

**Test.** `privacy.test.ts`, "sends no seller's id or filter under a choice that release 0.6.0 stored"; `redirect-lookup.test.ts`.
