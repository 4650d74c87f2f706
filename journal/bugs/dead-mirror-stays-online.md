# A dead mirror stayed online while the followers' HTTP ports were blocked

- **Found by** an independent tester of the serving fixes, a model.
- **Symptom.** One of two mirrors was still `online` 101 s after SIGKILL.
- **Cause.** `ConnectivityCheck` took unreachable origin nodes for a failure of the leader's network, although it reached the other mirror.
- **Fix.** It then also tries up to 8 random online mirrors, and discards an audit only if none answers.
- **Cost.** Up to 8 requests in 3 s, while audits fail and no other origin node is reachable.
- **Test.** `DirectoryTest.deadMirrorGoesOfflineWhileOnlyAnotherMirrorIsReachable`.
