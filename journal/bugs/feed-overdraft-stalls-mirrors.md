# One large write during a link loss stalled the fleet

- **Found by** an independent tester of recorded histories, a model.
- **Symptom.** After a loss of 20 s with a transaction of 6.5 MB, no mirror got a later takedown for 95 s with three origin nodes, or at all with five.
- **Cause.** One download overdrew a node's fallback budget. Until the debt was repaid at 8 KiB/s, even manifests were refused. The unused budget of the slots was discarded after one version.
- **Fix.** That budget accumulates for as long as the payloads are retained. A debt takes half of the new budget, and blocks only batches that do not fit.
- **Cost.** After an outage, the origin sends up to 7 copies of the backlog instead of 2.5. Its bound of 8.5 copies is unchanged.
- **Test.** `OriginPolicyTest.debtOfALargePayloadDelaysNoLaterManifest`.
