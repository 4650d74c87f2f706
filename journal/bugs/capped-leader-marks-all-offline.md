# A leader at its monthly cap marked every mirror offline

- **Found by** an independent tester of the HTTP server and the directory, a model.
- **Symptom.** A capped leader committed `offline` for both answering mirrors, and `/v1/status` said `ready`.
- **Cause.** The audit counted every transport failure against the mirror, and only `/readyz` knew the cap.
- **Fix.** `TransportException.isLocal` separates failures of this process, and `ConnectivityCheck` detects a failed network or resolver by connecting
  to the other origin nodes. Audits discard both. After a round of them the node transfers the leadership. The status names the cap. The resolver
  later got [a check of its own](leader-resolver-outage-marks-all-offline.md).
- **Cost.** While no node can audit, each transfers the leadership once in 10 minutes. While audits fail, the leader connects to the other nodes at
  most every 3 s.
- **Test.** `DirectoryTest.leaderAtItsMonthlyCapBlamesNoMirrorAndTransfersTheLeadership` and `leaderWithoutOutgoingConnectionsBlamesNoMirror`.
