# A node that was down while both peers were replaced never rejoins

**Status:** open. **Found by** an independent tester of the core, a model, on real processes.

**Trigger.** origin-2's host is down. `origin replace` replaces origin-0, then origin-1; both commands succeed. origin-2 boots (or, with `--wipe`, starts with an empty `data/`).

**Result.** It still waits after 90 s: "needs log reports from all of [origin-0, origin-1]". Its status names only the removed nodes, which leads the operator to `override-gate`.

**Cause.** consensus/.../gate/ReportCollector.java:42,51,87 asks only the ids of the node's configuration, its log and earlier reports. The new members' pings give it
their addresses (node/PeerMonitor.java:82), but no id reaches the collector. The gate refuses appends until it has reports, so the log never brings the new membership.
