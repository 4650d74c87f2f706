# With an empty retry budget, a lookup repeats busy mirrors instead of trying others

**Found by** a fault schedule (seed 3104, `busy-region`, on six busy cores).

**Symptom.** 30 of 40 mirrors answered 503, and the origin was unreachable. A Node client, which has the default parameters, asked five busy mirrors
20 times before it tried two others. The lookup succeeded after 10.9 s. The one before had taken 2.1 s.

**Cause.** The hedges of a slow lookup empty the retry budget. A new connection then needs 4 s of refill, so most rounds start no attempt, and
`HedgeSchedule.repeatAttempts` gives each such round a free repeat beyond the quarter. The scan, which needs no tokens, starts after 10 s.
The client's manual describes that exception, but the scenario does not allow it. The budget of the real client was not recorded; the simulation shows the same pattern.

| First lookup's service time | Simulated seeds over the quarter, of 200 | With 100 times the budget |
|--:|--:|--:|
| 0 | 11 | 0 |
| 0.5 s | 21 | 0 |
| 1 s | 149 | 0 |
| 2 s | 155 | 0 |

**Fix.** With the [health table](../health-table.md), a repeat costs a token like any retry, and the last token buys any attempt.

**Test.** `MirrorRediscoveryTest.busyMirrorsGetAQuarterOfTheAttemptsAfterASlowLookup`.
