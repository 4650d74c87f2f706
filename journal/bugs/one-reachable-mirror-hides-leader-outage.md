# One reachable mirror hid an outage of the leader's network

- **Found by** an independent tester of the serving fixes, a model.
- **Symptom.** A leader reached one of four mirrors and no other origin node's URL. It marked three answering mirrors `offline` and kept the leadership.
- **Cause.** Since [an earlier fix](dead-mirror-stays-online.md), one answering mirror counted as proof that the leader's network works.
- **Fix.** Such a leader cannot tell whose failure it sees, so it transfers the leadership at a mirror's second consecutive failure.
- **Rejected.** Requiring half of the sampled mirrors to answer: that blames a reachable half, and keeps a dead majority `online`.
- **Cost.** In that state, a dead mirror causes a change of leader and goes `offline` up to 1.25 audit intervals and two timeouts later for each
  change. If no origin node reaches another, each transfers the leadership once in 10 minutes while a mirror is unreachable.
  With the followers' HTTP ports blocked, a killed mirror was `offline` after 65 to 69 s in three runs, above the usual 60 s ([fixed since](leader-change-delays-offline.md)). The old leader
  answered admin requests with 503 for about 0.2 s of the transfer.
- **Limit.** The failures count on a single node, and for 10 minutes after a transfer that fails.
- **Test.** `DirectoryTest.leaderThatReachesOnlyOneMirrorTransfersTheLeadership`.
