# A late answer disabled the failover

**Found by** an independent tester of the clients, a model. Release 7a349fac did not have it.

**Symptom.** One answer took 4.5 s, and 5 s later mirrors went silent. With a deadline of 10 s, 2 or 3 consecutive lookups failed after the loss of one region, and 5 after the loss of all mirrors, although the origin worked.

**Cause.** The [retry timeout](../retry-timeout.md) was 8 s for a minute. A lookup's only retry stayed in the lost region, and the origin waited for a search age of 16 s, which no lookup reached.

**Fix.** A raised timeout still rations the attempts, but no longer keeps them from the nodes that can answer:

- No wait for it extends beyond 8 s without an answer. That time is the client's, so short lookups add up.
- After 4 s, the next retry goes to another region, unless one is pending there.
- A pending attempt at the origin delays the next by the timeout instead of 1 s, which offsets part of the added traffic.

The first lookup of the tester's script now takes 8.1 to 8.4 s in both clients, and the next five under 200 ms.

**Failed attempts.** In `SharedLinkTest`'s scenario, whose limit is 0.5 handshakes per lookup; three seeds, simulated:

| Change | Handshakes per lookup |
|---|---|
| None | 0.30 to 0.36 |
| The timeout ends after one timeout without an answer, and does not delay the scan | 3.2 to 4.5 |
| It ends after 6 s; after 8 s without an answer | 3.1 to 4.0; 1.0 to 1.4 |
| After 8 s, and a single late answer raises it to 3 s at most | 1.1 to 1.3 |
| The origin after 8 s, a distant retry, and the timeout ends after 10 s | 0.61 to 1.03 |
| The same, and it does not end | 0.34 to 0.58 |
| Also one origin node per timeout | 0.31 to 0.35 |

Many clients behind a full queue go 8 s without an answer, so every variant that returns to the normal failover keeps the link full.

**Cost.** With a queue of 2 s and a slowdown of 15 s, the link falls below 95% utilization after 35 to 40 s instead of 20 to 25 s. With a queue of 300 ms it is 30 to 35 s instead of 30 to 40 s.
The policy has no new constant or parameter, but three more conditions.

**What remains.** That first lookup took under 2 s in 7a349fac. It has one distant mirror and one origin node before its deadline, and fails if both are silent. The scan still starts up to 16 s late.

**Tests.** `LateAnswerFailoverTest`, and the decision vector `a late answer, then lost regions`.
