# Browsers went to the origin when mirrors were lost or overloaded

**Found by** the project's simulator, after [the fix for Java and Node](k6-origin-stampede.md). All figures here are simulated.

**Cause.** A browser completes the handshake of every cancelled attempt. Races, parallel hedges and region probes used up the handshakes that loaded mirrors admit,
and tail probes added up to half a request per lookup. A client that found no mirror in 2 s then stayed on the origin.

**Fix.** A browser has its own values for the rules in the second table. The simulator now uses all of a browser's parameters, and a test keeps the two lists equal.

| Origin's share in % | Before: seed 1 | After: seeds 1, 2, 3 | Seeds 4, 5, 6 |
|---|---|---|---|
| Four regions lost at peak, first 10 s | | 0.39, 0.42, 0.43 | 0.61, 0.63, 0.45 |
| Every second mirror lost at peak, first 10 s | 14.5 | 2.94, 0.74, 0.48 | 0.09, 0.21, 0.47 |
| Eight overloaded regions (`cpu 4 ms`) | 30.6 | 0.25, 0.15, 0.09 | 0.25, 0.10, 0.10 |

The values were tuned on seeds 1, 101 and 102. No single rule sufficed:

| Overloaded regions, seeds 101 and 102, without | Origin's share in % |
|---|---|
| Nothing | 0.10, 0.11 |
| No tail probes | 9.9, 16.0 |
| The origin only after 8 s, once a node has refused | 4.4, 5.5 |
| One mirror per round from then on | 2.9, 5.0 |
| Probes of 1, 2 and 4 regions instead of all | 1.8, 3.0 |
| A race of 4 regions instead of 8 | 0.8, 1.5 |
| 1 s before the second race | 1.3, 0.7 |
| No region probes for 30 s after a refusal | 0.7, 0.9 |

**Dropped:** a shorter preference for the origin, probing only without queues, and a pause after a failed probe gained little.

**A bug that this uncovered.** Three lookups in 75,000 missed their 10 s: a lost mirror's timeout started an exclusive attempt, which suspended the postponed request to the origin.
Attempts younger than 1 s, or only ones on assumed connections, no longer count as congestion.

**Cost.** A new browser's first lookup takes a median of 610 ms, and its first few may go to another region. With 2% new clients, the steady p99 rises from 172 to 610 ms.
The tail probe's gain at packet loss is gone; not measured. Where a network refuses connections to all of many mirrors, the first answer comes from the origin after 8 s.

**Limit.** At twice that overload (`cpu 8 ms`), the origin still answers 79%.

**Tests.** The browser cases of `OriginLoadTest`, and `SingleSearchTest`. `OriginLoadTest.mirrorsAnswerMostLookupsFarAboveTheirCapacity` is an expected failure for the limit.
