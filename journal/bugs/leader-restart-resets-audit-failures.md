# A restart of the leader reset a dead mirror's failure count

- **Found by** an independent tester of the serving fixes, a model.
- **Symptom.** The leader got SIGTERM 40 s after a mirror was killed. The mirror was `offline` after 77 s instead of at most 60 s.
- **Cause.** The counts were replicated only before the auditor's own leadership transfer.
- **Fix.** Each failed audit of an online mirror commits the count and the time of the retry as its status reason. The next leader retries at that time,
  so `offline` still takes three consecutive failures over at least 15 s. It discards a retry that is over 30 s overdue.
- **Rejected.** A count without a time: after an origin outage all roots are old, and one audit would mark a healthy mirror `offline`.
  Auditing every mirror at once after an election would shorten their time to catch up.
- **Cost.** A log entry for each audit round in which an online mirror fails, or passes after a failure: at most one per second by default.
  A successor of release 0.5.0 counts from zero, and leaves the reason on a mirror that passes.
- **Limit.** [Dropped packets](silent-mirror-stays-online.md).
- **Test.** `DirectoryTest.leaderShutdownKeepsTheFailureCountAndTheRetryDelay` and `AuditRetryTest`.
