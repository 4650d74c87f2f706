# The test of reordered Raft calls exceeded its timeout

**Found by** the full test suite, in one of six runs.

**Symptom.** `ReorderedCallsTest` reached its module's timeout of 3 minutes, and ended after 225 s. The other five runs took 114 to 142 s.

**Cause.** Its terms rose steadily to the end, so it was slow rather than stuck. The schedule has 75 s of fixed pauses, and runs 36 servers. It started in the same minute as five other suites, with all their
JVMs compiling. In that run, modules without a fault test took 11 to 22 s instead of 3 to 8, and the kernel had counted much stolen processor time, although not when it was stolen.

**Change.** `scripts/test` runs this test before the parallel suites, which adds about two minutes. Its timeout, schedule, workload and seeds are unchanged, but it no longer has their load beside it.
Nobody independent has checked this change, and a slow enough host can still fail the test.
