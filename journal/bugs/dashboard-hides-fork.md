# The dashboard was green for a forked history

**Found by** an independent tester of the monitoring pages, a model.

**Symptom.** After a single origin node's data was set back, `origin status` reported the fork, but the page had no alert.

**Cause.** The page read only the `problem` of a status, and a fork does not affect readiness.

**Fix.** It shows `fork` as a critical alert.

**Cost.** None.

**Tests.** "shows a forked history" in `dashboard.test.ts`.
