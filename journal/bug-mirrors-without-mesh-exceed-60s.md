# Mirrors without a mesh can lag by over 60 s

**Found by** an independent tester of the core, a model. Open; no fix has been tried.

**Symptom.** Of 48 mirrors that reached one origin node but not each other, three lacked a write for 61 to 78 s, in each of two runs. With 40 mirrors and three
origin nodes, the longest lag was 33 s.

**Cause** (inferred). A nearly idle origin node has about 8 KiB/s for all mirrors without a slot, and a restart at the newest version needs the same budget.
No bound on egress that is independent of the fleet's size can feed every mirror directly, but a larger minimum would feed more of them.

**Tests.** The expected failure `OriginPolicyTest.knownIssueMirrorsWithoutAMeshStayWithin60VersionsOfAnIdleStream`. It shows the budget, but not the restarts.
