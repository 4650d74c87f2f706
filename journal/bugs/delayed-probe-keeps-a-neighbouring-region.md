# One delayed probe keeps a client in a neighbouring region

**Found by** a run of the test suite on an overloaded machine.

**Symptom.** `AvailabilityTest.region80MillisecondsAwayIsLeftForANearerOne` timed out once, at a load average of 250.

**Wrong guess.** A late answer pauses the probes of other regions for up to 60 s. But that scenario probes its home region, which the pause spares: after an answer that is 3 s late, the simulated client moves within 8 s.

**Cause.** A probe has one sample. If that is no faster than the current region, a client without a configured region adopts the current one, and excludes the probed one until the interval reaches its maximum.
With probes 100 ms slower for 5 s, the simulated client moves after 34 minutes, and the test failed in both languages with such a delay injected. The original failure had no trace, so this cause is sufficient, not proven.

**Fix.** Each round of probes also measures the least recently probed of the excluded regions, even after a late answer. The rounds back off from 1 s to 30 minutes as before,
so with two regions the client takes six samples in 31 s instead of one. With n excluded regions, each gets every nth round.

**Failed attempt.** Skipping a minute per lookup in the real clients' tests left TypeScript without a bound, and was reverted.

**Cost.** Only clients without a configured region whose nearest one is over 55 ms away pay. Simulated with a lookup every 10 s and 8 regions, their first hour has 26 handshakes instead of 16, and a browser's 28 instead of 21.

**Tests.** `NearerRegionTest.clientMovesWithin40SecondsAfterADelayedProbe` has 50 seeds, and two decision vectors fail without the TypeScript rule. The real clients' tests are unchanged, and were not repeated at a load average of 250.
