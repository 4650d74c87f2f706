# One paused tab blocked the lookups of all others

**Found by** an independent tester of the clients, a model.

**Symptom.** While one tab showed `alert()` during an acceptance, another tab's lookup was still waiting after 90 s.

**Cause.** The Web Lock had no timeout. An update also kept its IndexedDB transaction open between its read and its write, which needs the
page's event loop.

**Fix.** The lock is taken over after 5.5 s. Each transaction is committed in the task that opens it, and an update is a compare-and-swap in
which a later writer revokes earlier ones, as in the state files.

**Failed attempt.** With the revocation check as the first request, Firefox committed a revoked write. It aborts a committing transaction
only if the last request fails. Safari is untested.

**Upgrade.** A tab of 0.5.0 revokes no writer. If its update falls between another tab's read and write, that tab restores it in its next
update.

**Cost.** A changed value takes four transactions instead of one, of which one is durable. Not measured.

**Tests.** `state-store.test.ts` of the client, and of the extension in Chromium and Firefox.
