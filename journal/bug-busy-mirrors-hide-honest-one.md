# Busy mirrors hide an honest one that was busy once

**Found by** a random fault schedule (seed 3104). Open; no fix has been tried.

**Symptom.** Of 200 mirrors, 199 always answered "busy", and the honest one only for 2 s. With the origin silent, a Node client's lookup missed its deadline of 60 s.
In a simulation, 3 of 10 such lookups do.

**Cause** (by reading). Once every mirror has refused, `HedgeSchedule.repeatAttempts` asks only one again per round. A client cannot tell this from an overloaded fleet,
to whose load faster repeats would add.

**Tests.** The expected failure `SimulatedPolicyTest.knownIssueHonestMirrorThatWasBusyOnceIsFoundAmong200BusyOnes`.
