# Lookups failed long after a mirror's link had returned

- **Found by** a model that read the code. A developer, also a model, then showed it on separate processes.
- **Symptom.** With the origin down, the first forwarded lookup succeeded 35 s after the end of a 75 s outage of the link to the holder.
- **Cause.** `Prober` cannot tell its own link's failure from a dead holder, and backs off to 45 s for both.
- **Fix.** When a search fails and no origin node is ready, unreachable nodes are probed again within 4 s. The same run then took 1.9 s.
- **Cost.** More probes while lookups fail during an origin outage.
- **Test.** `ForwarderSimulationTest.holderIsUsedWithinSecondsOfAnOutageOfAllLinks`.
