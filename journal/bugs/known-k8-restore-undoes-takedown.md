# `restore` silently undid a takedown that no mirror received

**Found by** an independent tester of the operator's tools, a model. It was a documented limit.

**Symptom.** The only mirror was stopped during a takedown. `restore` exited 0, and a client read the review again.

**Cause.** An offer from every mirror was taken as proof that nothing later had been signed.

**Fix.** The command cannot tell this from an origin that stopped earlier: the mirrors' responses are the same. So the operator
always confirms the version and its signing time, on the terminal or with `--min-version`. A write of which no copy exists remains
lost.

**Cost.** A script must pass `--min-version`.

**Test.** `RestoreTest.recoveredVersionNeedsConfirmationBecauseEveryMirrorCanLackATakedown`.
