# A clock that was slewed behind the true time accepted expired roots

**Found by** a developer, a model, as the remainder of [an earlier fix](slewed-device-clock.md). It was shown with injected clocks, not with a real time daemon.

**Symptom.** A clock was correct at its proof, and then ran 10% slow. After 100 s, 10 and 50 minutes, both clients accepted a root of age 305 s, although a signer was reachable.

**Cause.** The slew allowance was capped at the wall clock's lead, which assumed that the time daemon's source is right.

**Fix.** The allowance is always one ninth of the time since the proof. A root that would expire within twice the allowance waits for a new proof. With a factor of one,
a new root could be returned with an age of 299 s, and the extension would withdraw it at once. The TypeScript policy now gets the age without the allowance, as Java's did;
otherwise every mirror would look frozen.

**Cost** (computed), now on every device:

- An active client renews its proof every 270 s instead of hourly. For 4 million clients that is up to 14,800 nonces a second; the mirrors' limit of 20,000 batches a second at the origin is unchanged.
- The first lookup after 22 minutes without a proof waits for one (before: 6 hours). So does one lookup about 200 to 245 s into an origin outage, for 6 s if the origin is silent. A caller that demands `proof` [fails once the allowance expires the root](fast-clock-fails-without-signer.md).
- Reported ages are up to 30 s higher, or 150 s after a pause. An answer whose refresh fails leaves the screen up to 30 s earlier, beyond that.

**Remaining: no signer.** Take two devices with the same proof, whose clocks have both advanced 540 s. One is correct. The other was slewed, and 600 s have passed.
A mirror sends each the root signed 295 s after the proof, and the same `Date` header. Both see the same readings and bytes, but the root is 245 s old for one and 305 s for the other.
No rule on those inputs can serve the first and refuse the second. A correct clock must be served during an origin outage, so both accept, with the source `stored_proof`, which a caller can refuse.
Only a third clock differs: [the Java client on Linux now reads one](slew-without-signer.md), and the other clients have none.

**Checks that the fix no longer meets.** The fix changed two tests. Their original forms are expected failures beside the new ones:

| Test | Original check | Why it fails |
|---|---|---|
| `answer-controller.test.ts`, "stays until just before it expires" | An answer whose refresh fails is on screen after 290 s | On a slewed clock with the same readings, 322 s have passed. The next test demands the withdrawal for those readings |
| `FreshnessTest.hourlyRenewalDoesNotDelayTheLookup` | No wait 61 minutes after a proof | The allowance is 407 s, so even a new root may have expired. The lookup succeeds after the time search. The original had no assertion on the wait; the time source now shows it |

**Tests.** `FreshnessTest.clockSlewedBehindTheTrueTimeRejectsAnExpiredRoot`; `time.test.ts`, "a device clock that was correct at the proof". Its two cases
"rejects an expired root without a signer" and "accepts a root near expiry without a signer" are the two devices, and the slewed one is an expected failure.
