# An earlier refusal kept browsers in a lost region

**Found by** `bench network --shields 0`: with half of the fleet lost, 310, 146 and 234 of about 20,000 lookups failed in three runs. Release 0.6.0's policy lost none.

**Trace.** `bench network --trace` showed no failure when the loss followed a calm fleet, and many when it followed the origin outage, on a busy machine. The restarting origin nodes saturate the processors,
and mirrors answer 429 for a moment. A typical lookup then asked `1/18, 1/10, 1/5, 1/3, 1/2` (region/mirror), one per round, although region 1 was lost.
The output of the first three runs was not kept, so that they had this cause is an inference.

**Cause.** One 429 marked a browser as overloaded for 30 s. In that state it made one retry per round, five of six in its own region, and did not ask the origin. Nothing ended the state when the nodes fell silent instead of refusing.
The simulator missed it because its faults never followed each other, and its faulty mirrors never said "busy". The scenarios `busy, 4 lost` and `429s, 4 lost` add both.

**Fix.** An overload needs two refusals. Silent attempts since the client's last refusal outweigh it: after two the rounds are wide again, and the origin is due. The own region gets extra turns only if it has responded.
The breaker's backoff starts when a retry is refused, and no longer when it is sent.

| Simulated browsers without shields: p99; failed | Before | After |
|---|---|---|
| `busy, 4 lost` | 7,622 ms; 0.48% | 1,648 ms; none |
| `429s, 4 lost` | 7,613 ms; 0.43% | 1,454 ms; none |

On real sockets, one run with 96 mirrors had no failed lookup after the fix. Its processors were not saturated, so it had fewer refusals than the traced run.

**Test.** `OriginLoadTest.earlierRefusalsDoNotKeepBrowsersInALostRegion`.
