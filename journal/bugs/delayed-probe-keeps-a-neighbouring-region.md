# One delayed probe keeps a client in a neighbouring region

**Status:** open, with an expected failure in `NearerRegionTest`.

**Symptom.** `AvailabilityTest.region80MillisecondsAwayIsLeftForANearerOne` timed out once, at a load average of 250.

**Wrong guess.** A late answer pauses the probes of other regions for up to 60 s. But that scenario probes its home region, which the pause spares: after an answer that is 3 s late, the simulated client moves within 8 s.

**Cause.** A probe has one sample. If that is no faster than the current region, a client without a configured region adopts the current one, and excludes the probed one until the interval reaches its maximum.
With probes 100 ms slower for 5 s, the simulated client moves after 34 minutes, and the test failed in both languages with such a delay injected. The original failure had no trace, so this cause is sufficient, not proven.

**Tests.** The limit of 40 s is also asserted in virtual time, with 50 seeds. The tests of the real clients keep their limits, so this fault can fail them on an overloaded machine. We tried skipping a minute per lookup in them, but that left TypeScript without a bound.

**Possible fix.** Probe a region once more before excluding it. That costs handshakes in every distant client, and is unmeasured.
