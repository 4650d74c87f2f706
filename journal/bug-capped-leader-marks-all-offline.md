# A leader at its monthly cap marked every mirror offline

- **Found by** an independent tester of the HTTP server and the directory, a model.
- **Symptom.** A capped leader committed `offline` for both answering mirrors, and `/v1/status` said `ready`.
- **Cause.** The audit counted every transport failure against the mirror, and only `/readyz` knew the cap.
- **Fix.** `TransportException.isLocal` separates failures of this process, and audits discard them. After a round of them the node transfers the
  leadership. The status names the cap.
- **Cost.** While no node can audit, each transfers the leadership once in 10 minutes.
- **Test.** `DirectoryTest.leaderAtItsMonthlyCapBlamesNoMirrorAndTransfersTheLeadership`.
