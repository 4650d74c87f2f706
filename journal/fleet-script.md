# One script for fleet runs

The script has [changed since](full-fleet.md#the-script): it has no snapshots, and other plans.

## Problem

Earlier fleet runs were driven step by step. `tools/fleet/fleet` derives hosts, phases and faults from a plan in `tools/fleet/plans`.
The order of its commands is `prepare`, `add-extension`, then on every host `import`, `seed` and `save`; for each run `schedule`, `run` on
every host, and `report`. The caller applies the round trips, and the faults that `schedule` prints.

Release 0.4.0, with `harness-0.4.0.patch` for its load generator, seeds the data once. Each run of either release starts from a hard-linked
snapshot of that data, so runs can alternate without another import.

## What was measured

**Neither run is complete, and neither is of the final code.** Both used `peak.toml`, before it had load steps: 64 running one-core mirrors with 1/8 of
3M records each, 2 regions, MTU 1500, and 134 lookups/s per mirror. One run each; no answer was wrong. Waits are in ms.

- The newer code had the page file and the TCP settings, but not the nonce in the lookup. Its first writer had failed, so **its steady, lossy and
  outage phases had no edits**, which favours it.
- The results of 0.4.0 cover only the clients of the region that was later lost, so its last row is not comparable.

| | 0.4.0 | Newer code |
|---|---|---|
| Steady: p50; p99; warm p99 | 62; 158; 124 | 32; 156; 67 |
| Mean uplink, Mbit/s | 20.4 | 15.4 |
| 1% loss: p99 | 302 | 222 |
| Origin silent for 60 s: p99; failed; handshakes against steady | Infinite; 1.8%; 9.4 | 1,299; 0; 1.6 |
| 10x edits and a hot company: p99; mirror's CPU | 160; 35% | 165; **75%** |
| Half of the fleet lost, worst 10 s: p99; origin's share | 3,238; 18% | 1,171; 1.3% |

In the newer code's traces, new clients were over 90% of the slowest 1% when steady and in the outage. In the outage they had several
"no signer" replies after 250 ms, and then waited for the silent origin node. At 1% loss, warm and cold clients hedged after about 140 ms on new connections.

With 20M records and 0.4.0, the import took 144 s on 8 cores, the other origin nodes' copies 140 s more, and seeding 128 mirrors without
caps or delays 245 s. No load ran on that fleet.

## Failures

- Copying a release to the hosts outlasted the start delay, so one run lost a writer and another all its readers. `report` now refuses
  such a run. Copy releases before `schedule`.
- The rehearsal with 8 regions gave mirrors the wrong hosts. That is fixed, but it was not repeated.
- `width.toml`, `power-loss.toml`, the load steps and `restart` have never run. Chromium made verified lookups against the fleet, but not under load.
