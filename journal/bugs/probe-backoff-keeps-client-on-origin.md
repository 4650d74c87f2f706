# After a block page, a client can stay on the origin for minutes

**Found by** a fault schedule (seed 3104, `block-page`, on six busy cores).

**Symptom.** Of 16 mirrors, 12 refused connections and later dropped requests, and 4 returned a block page for 8 s. For the next 3 minutes,
only the origin answered a Node client, which has the default parameters. No lookup failed.

**Cause.** An unreachable mirror, which includes a block page, sets `Search.suspectsOverload`. `ProbeSchedule` then doubles its interval up to 30 minutes
instead of 2 s, so it sends 8 probes in 3 minutes. Each goes to one random mirror, and the recovered ones have the same 5-minute penalty as the dead ones.
All 8 miss with a probability of 0.75^8, or 10%. Lookups still ask mirrors, but that keeps the retry budget low, and the connected origin answers first.

The real client's probes were not recorded. In the simulation, with refused connections in place of the block page, 20 of 200 seeds stay on the origin for 3 minutes.
None does with `max_probe_interval_millis` 2,000, or with 100 times the budget.

**Fix.** With the [health table](../health-table.md), a client on the origin probes at least every 2 s, or every 16 s after "busy", and the least recently tried mirror first.

**Test.** `MirrorRediscoveryTest.lookupsLeaveTheOriginWithinThreeMinutesAfterABlockPage`.
