# Busy mirrors hide an honest one that was busy once

**Found by** a random fault schedule (seed 3104). Fixed for Java and Node clients; open in a browser.

**Symptom.** Of 200 mirrors, 199 always answered "busy", and the honest one only for 2 s. With the origin silent, a Node client's lookup missed its deadline of 60 s.
In a simulation, 3 of 10 such lookups do.

**Cause.** Once every mirror had refused, `HedgeSchedule.repeatAttempts` asked only one again per round: two per second while an origin node was pending.

**Fix.** A scan round that runs out of other mirrors spends its remaining width on those that were busy or behind at least `scan_delay_millis` ago.
Only one lookup of a client scans, and the connection limit applies. No earlier decision vector changed.

**Cost.** A lookup that every mirror refuses for 60 s asks each about five times. Among 200, it made 361 requests before, and makes 800 to 1,120 now.

**Failed attempt.** A wait that doubled with the lookup's age cost only three passes, but it also doubled every delay of a slow client.
With 20 devices and the cluster on three cores of a loaded machine, three lookups among 200 mirrors and one among 1,400 missed the deadline.

**Reruns.** The six scenarios of the failed schedule were not recorded. Instead, `hidden-honest-mirror` was temporarily given the failed step, on the same three cores.

| Devices at once, per language | Mirrors | Java | Node |
|---|--:|---|---|
| 6 | 200 | 15 to 30 s | 14 to 41 s |
| The same run | 1,400 | 28 s | Missed 60 s |
| 1 | 1,400 | 31 s | 57 s |

Alone, against in-memory mirrors of which the honest one was asked last, the Node client took 24 s among 200 and 32 s among 1,400. The cause of the difference was not measured;
by reading, slow earlier responses stretch each round up to 4 s. The unchanged `hidden-honest-mirror`, `busy-region` and `interrupted-mirror` passed with seed 3104.

**Open.** A browser starts at most 32 connections in 5 s, so two passes over 200 mirrors exceed its 60 s.

**Tests.** In `SimulatedPolicyTest`: `honestMirrorThatWasBusyIsFoundAmongRefusingOnes`, `scanRepeatsBusyMirrorsOncePerScanDelay` and the expected failure
`knownIssueBrowserFindsHonestMirrorThatWasBusyOnceAmong200BusyOnes`. The decision vector "a scan repeats busy mirrors".
