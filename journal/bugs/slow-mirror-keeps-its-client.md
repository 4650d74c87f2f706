# A slow mirror kept its client

**Found by** reading the [retry timeout](../retry-timeout.md), before its release.

A mirror reports a queue of 120 ms, which stops the hedges, and delays a correct answer by 0.6 s. That triples into the retry timeout, so it can
delay the next by 1.5 s, and the third by 4 s, without a competitor. The timeout is then 8 s.

| Fault | Cause | Fix |
|---|---|---|
| The client stayed for ever | The probe had to beat the least of 16 samples, which an occasional timely answer keeps low | While the timeout is raised, a probe that takes under half as long as the late answers moves the client within its region, or home |
| When the mirror then stalled, two of three concurrent lookups missed a deadline of 10 s | One retry per timeout applied to all lookups, also after another node had answered at once | A timely answer to a later request releases the retries of earlier ones |

`SlowMirrorTest` has both (simulated), and a decision vector holds the TypeScript client to the same steps.
Through delaying proxies in front of a real mirror, both old clients still waited 4 s per lookup after 80 s or more. The new Java client left after about 60 s, and the TypeScript one after about 25 s (one run each, busy machine).
In over half of the runs a failover overtook the mirror before it had raised the timeout.

## What failed

Each of these would also shorten the first 20 s, but keeps a shared link full for longer. The figures are `SharedLinkTest`'s handshakes per lookup
over eight seeds, whose limit is 0.5.

| Variant | Handshakes |
|---|---|
| Before | 0.32 to 0.40 |
| **The probe's comparison** | 0.32 to 0.40 |
| Also a limit of 2 s for a timeout that rests on one node | 0.33 to 0.81 |
| The same limit at 4 s | 0.36 to 0.86 |
| A limit of 2 s for open connections only | 0.34 to 0.70 |
| An immediate probe of the standby, at most every 20 s | 0.28 to 0.53 |
| The same every 2 s, if no other attempt was pending | 0.32 to 0.97 |

## Remaining

Until a probe reaches a working mirror, one every 40 s, the mirror can delay each lookup by up to 8 s. It can postpone the probe by letting the timeout
lapse, which takes about a dozen timely answers. One whose answers are never late is not compared at all.
