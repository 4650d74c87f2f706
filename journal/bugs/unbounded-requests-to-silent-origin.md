# Refused searches sent unbounded requests to a silent origin

**Found by** a developer of the clients, a model, with in-memory nodes only.

**Symptom.** 200 refused lookups had 200 pending requests to a silent origin. Beside 200 such lookups a second, on overloaded cores,
6 of 90 other lookups missed a 10 s deadline; that these requests caused it is not established.

**Cause.** A request to a node that is not known to respond holds no permit. The Java client has the same rule.

**Fix.** `OriginSchedule` allows 64 pending lookups per origin node, in both clients. Retaining the permit instead would [block other lookups](stuck-searches-block-other-lookups.md).

A plain limit delayed failures: lookups give up on a node once one of them has failed there twice, and first attempts took every slot. So 8 of the 64 are reserved for repeated attempts.

| Node, in-memory nodes, 100 refused lookups a second for 240 s; one run each | Most pending requests | Oldest lookup, sampled every 30 s | Slowest other lookup |
|---|---|---|---|
| No limit | 2,875 | 108 s | 537 ms |
| A plain limit | 64 | 174 s | 38 ms |
| With the reserve | 64 | 101 s | 26 ms |

**Cost.** A lookup that finds every origin node at its limit tries again after 1 s or more.

**Tests.** `client.test.ts`, "refused searches have at most 64 pending requests"; `SingleSearchTest.refusedLookupsLimitTheirRequestsToASilentOriginAndStillFail`. `OriginSlotsTest` and `origin-slots.test.ts` fail without the reserve.
