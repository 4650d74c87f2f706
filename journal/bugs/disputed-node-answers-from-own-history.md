# A node with a disputed history decided outcomes and answered admin reads

**Found by** an independent tester of the consensus fixes, a model.

**Symptom.** A node with a rehearsal copy's store returned that copy's score, and as the leader reported an applied write as refused. Beside nodes of 0.5.0, it kept the leadership and sealed nothing.

**Cause.** A dispute suspended only seals, roots and readiness.

**Fix.** A disputed node answers 503 on authenticated routes, turns every reply of its log into an unknown outcome, and transfers leadership after ten comparisons.

**Cost.** Two nodes that dispute each other exchange the leadership until the third returns. Beside 0.5.0, which answers no comparison, a diverged node stays up, not ready.

**Tests.** `DivergenceTest.twoNodesThatDifferReleaseNothingUntilTheThirdDecides`.
