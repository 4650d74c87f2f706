# A change of leader kept a dead mirror online for over 60 s

- **Found by** a developer, a model, as the cost of [an earlier fix](one-reachable-mirror-hides-leader-outage.md).
- **Symptom.** With the followers' HTTP ports blocked, a killed mirror was `offline` after 65 to 69 s.
- **Cause.** The leader transferred the leadership. Its successor chose new random audit times, and counted failures from zero.
- **Fix.** A mirror's audit times follow from its id and the cluster time. Before such a transfer, the leader commits the failure counts as status reasons,
  with the existing `record_audits` command, and the successor audits those mirrors at once. The transfer waits for half an interval of failures, which keeps the lower bound of 15 s.
- **Result.** `offline` after 51 s in the same scenario, one run.
- **Cost.** One log entry per transfer. Under a successor of release 0.5.0, the count starts again, and a mirror that passes keeps that reason.
- **Limit.** A leader that crashed or shut down passed on no counts ([fixed since](leader-restart-resets-audit-failures.md)).
  [Dropped packets](silent-mirror-stays-online.md) can still take over 60 s.
- **Test.** `DirectoryTest.nextLeaderContinuesTheFailureCountOfADeadMirror`.
