# The operator's tools missed a fork that only a mirror saw

**Found by** an independent tester of the operator's tools, a model.

**Symptom.** A single origin node's disk was set back by 8 s. The mirror reported the fork, but the dashboard had no alert and `origin status` exited 0.

**Cause.** Both read only the origin nodes' status, and an origin node saw the other history only if an audit met a mirror that still served it.
A mirror's own report is unsigned, so showing it would let any volunteer raise a false alarm.

**Fix.** A node retains the signed root or manifest of each remembered header, and serves the first conflicting pair at `GET /v1/fork-evidence`.
Each audit fetches it, and the leader raises its own alert if the signatures verify and the notes conflict.

**Cost.** One more request per audit, and up to 1,024 notes in memory. A mirror of release 0.5.0, or one that is not audited, supplies no evidence.

**Tests.** `DirectoryTest.auditRaisesTheForkAlertOnlyForValidEvidence`, `ForkEvidenceTest`.
