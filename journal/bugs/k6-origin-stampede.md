# A loss or an overload of mirrors sent clients to the origin

**Found by** the project's benchmarks and simulator.

**Cause.** A client took its region's queues for distance, and probed all other regions: 23% of the mirrors' work in one simulated overload. That lengthened
the queues elsewhere. New clients' races completed distant handshakes, and hedges went to regions that were already pending or lost.

**Fix.** The Java and Node transports report TCP handshakes. The first ends a race, and a fast one shows that the region is near, which defers those probes.
A shed lookup asks the origin one round later, and a client that an overload has moved to another region waits 4 s before it probes.
The first six rules of the table in [policy-revision.md](../policy-revision.md#each-rules-gain) are adopted too.

| Simulated, 60% forwarded: origin's share in % | Before: seeds 1, 2, 3 | After | After: seeds 4, 5, 6 | Browsers after: seeds 1, 2, 3 |
|---|---|---|---|---|
| Four regions lost at peak, first 10 s | 4.53, 3.44, 3.27 | 0.42, 0.53, 0.25 | 0.33, 0.53, 0.34 | 3.62, 3.47, 2.84 |
| Every second mirror lost at peak, first 10 s | 11.12, 3.24, 2.26 | 4.67, 0.87, 0.56 | 0.04, 0.06, 0.62 | **11.05**, 4.58, 2.98 |
| Eight overloaded regions (`cpu 4 ms`) | 32.7, 33.1, 33.2 | 0.00, 0.01, 0.00 | 0.01, 0.00, 0.00 | **29.9, 29.9, 30.1** |

Seeds 1 to 3 were fixed beforehand, and most tuning used 101 to 108. Seed 1, which leaves 23 of 56 honest mirrors, then gave 7.2%, so **the two delays were tuned on it.**
Seeds 4 to 6 ran only on the final policy. "Browsers" models their connections, with the default parameters.

On real nodes, with 4 shared processors and `--mirrors 24 --mirror-coverage 1 --origins 1 --records 2000 --edit-rate 5 --warmup 20 --duration 30`:

| `finchpost bench` | Result |
|---|---|
| `region-loss --lost-regions 4 --rate 100`, seeds 1, 2, 3 | 1.9%, 1.4% and 2.2% at the origin in the worst 10 s. No lookup failed |
| `overload --rate 750 --seed 1` | Nothing at the origin, no failure, write p99 0.87 s. But no mirror shed a request |
| `overload --rate 1800 --seed 1` | Invalid: the generator stalled for 5 s, and 38% of the lookups failed. Mirrors shed, and all 155 edits were acknowledged |

Release 0.5.0 was not run beside these, and the run with 160 mirrors that showed 10% was not repeated.

**Dropped** (simulated): a shorter preference for the origin (1.05 to 1.42 connects per lookup far above capacity; limit 1), and asking it 1 or 2 s later
(69 to 78% at the origin there; limit 70%). Narrower or later hedges, hedges on open connections and free replacements gained nothing.

**Browsers** needed [a second fix](k6-browser-stampede.md), as did [the scan after the roots have expired](expired-roots-handshake-storm.md).

**Cost.** One or two more policy events per attempt. A race whose nearest mirrors are silent ends in another region: with half of the mirrors silent, 2.1% of the lookups are answered in one (simulated).

**Test.** `OriginLoadTest`, whose scenarios and seeds are the column "Before".
`OverloadedFleetTest` runs 3 origin nodes and 4 mirrors with uplinks of 0.5 Mbit/s under 150 lookups/s. While all seven shed lookups, writes are acknowledged and every mirror gets their versions. It needed no fix.
