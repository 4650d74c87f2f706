# Mirrors without a mesh can lag by over 60 s

**Found by** an independent tester of the core, a model. Fixed for the 128 mirrors that were measured; open for larger fleets.

**Symptom.** Of 48 mirrors that reached one origin node but not each other, three lacked a write for 61 to 78 s, in each of two runs. With 40 mirrors and three
origin nodes, the longest lag was 33 s.

**Cause.** A nearly idle origin node had about 8 KiB/s for all mirrors without a slot. Announcements, and the restarts at the newest version, need the same budget.

**Fix.** The minimum is 64 KiB/s, whatever the size of the fleet. Each row is one run of 130 to 150 s, with one transaction per second and a firewall between the mirrors.
The lag runs from a write's acknowledgement until the mirror serves a root that includes it. Lookups were not measured.

| Minimum | Mirrors | Reachable origin nodes | Stream | Longest lag | That node's feed egress |
|---|---|---|---|---|---|
| 8 KiB/s | 48 | 1 of 1 | 1.5 kB/s | 86 s; 8 mirrors over 60 s | 17 kB/s |
| 64 KiB/s | 48 | 1 of 1 | 1.5 kB/s | 39 s | 75 kB/s |
| 64 KiB/s | 48 | 1 of 3 | 1.5 kB/s | 43 s | 68 kB/s |
| 64 KiB/s | 48 | 1 of 1 | 10 kB/s | 42 s | 116 kB/s |
| 64 KiB/s | 128 | 1 of 1 | 1.6 kB/s | 51 s | 75 kB/s |

**Cost.** Listed mirrors can draw 56 KiB/s more from each node of a nearly idle origin.

**Limit.** No bound on egress that is independent of the fleet's size can feed every mirror directly. The size at which the lag passes 60 s again was not measured.

**Tests.** `OriginPolicyTest.mirrorsWithoutAMeshStayWithin60VersionsOfAnIdleStream` and `minimumBudgetDoesNotGrowWithTheFleet`. The expected failure
`knownIssueHundredsOfMirrorsWithoutAMeshStayWithin60VersionsOfAnIdleStream` shows the budget, but not the restarts.
