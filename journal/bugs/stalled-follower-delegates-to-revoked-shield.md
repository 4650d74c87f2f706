# A follower with a stalled disk kept delegating to a revoked shield

**Found by** an independent tester of the core, a model.

**Symptom.** While one follower's fsync blocked, it granted a revoked shield a delegation in 88 of 88 rounds, over 91 s. After a key rotation, its grants of the retired key interrupted an honest shield's signing.

**Cause.** The route required only contact with a majority. A stalled follower still receives heartbeats, but applies nothing, so its directory and key stayed old for as long as the stall lasted.

**Fix.** A node grants at once only if its newest version is at most 3 s old by cluster time. Otherwise the request waits for a barrier, which a stalled node never passes, and is authorized again.

**Not adopted.** A barrier for every grant adds a log entry and a commit's latency to each shield's renewal, every 2 s, and that latency becomes part of the shield's time error.
The age limit alone would stop all renewals in a network with a long version interval or a slow leader.

**Cost.** None while versions are signed every second. A node can still grant for 3 s after a revocation, and each grant lasts 12 minutes anyway.

**Test.** `DelegationEndpointTest`.
