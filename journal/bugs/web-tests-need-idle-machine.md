# Web tests needed an idle machine

**Found by** full test runs at loads of up to 250 on 32 cores. The product was right in each case.

| Test | Cause | Fix |
|---|---|---|
| `shields.test.ts`, the checks | `close` abandons a shield's check after 1 s, by design | Timers are frozen, so `close` awaits the check |
| `client.test.ts`, 1,000 refused searches | A timeout of 3 s on 0.6 s of computation | The clock and timers are frozen, so any wait fails the test. The 3 s bound CPU time |
| `private-lookup.test.ts`, the gateways' failures | After 1.5 s a search also tries the origin, which adds a failure to the list | The clock and timers are frozen |
| `faults.test.ts`, `trickle` | The answer takes 6.8 s, of which 5 s are the attempt's timeout. At 8 s the badge reads "Cannot verify" while the search continues, and the test took that for its end | It waits for the answer, and asserts that no search has failed |
| `counts.test.ts` | It divided one duration by 400 ms, so a local delay counted as round trips. Usually that delay is 20 to 50 ms | The packet relay counts round trips with a logical clock (`RoundTripCounter`), and the test asserts equality |

The counter gives 1 and 3 round trips, as the durations did. It gives 2 for two sequential lookups, 1 for a lookup with 3 s of added waits,
and 4 on a new connection with an initial window of 4 segments.

**Remaining.** A host that stalls for a whole round trip between its handshake and its request or response still adds one.

Three of these fixes lost a bound, which virtual timers now restore: `close` awaits a shield's check for exactly 1 s (`shields.test.ts`),
a trickling mirror is replaced within 8 s (`trickling-mirror.test.ts`), and the extension shows a badge with its timers disabled (`counts.test.ts`).
