# Mirrors that relayed nothing starved an honest one

- **Found by** an independent tester of recorded histories, a model.
- **Symptom.** Among 23 withholding mirrors, the honest one advanced by a version in 5 s, and lacked a write for 70 s.
- **Cause.** Its share of the origin's budget was less than one copy of the stream, and it restarted at a newer manifest only once the next one was evicted.
- **Fix.** `RootDeadline`: a mirror that still lacks a root 15 to 20 s after an origin node announced it restarts at that node's newest root. The origin serves that request first, once per mirror in 10 s.
- **Cost.** Such a mirror fetches the top tree's changes, and forwards and repairs the skipped buckets.
- **Test.** `SynchronizerTest.mirrorRestartsAtTheNewestRootIfRetainedVersionsArriveTooSlowly`, `OriginPolicyTest.requestForACheckpointOvertakesDownloads`, `RootDeadlineTest`.
