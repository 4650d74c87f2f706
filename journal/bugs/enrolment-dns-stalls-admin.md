# Unresolvable URLs stalled an origin node's admin API

- **Found by** an independent tester of the HTTP server and the directory, a model.
- **Symptom.** At 40 statements a second, `/v1/admin/overview` took over 5 s in 29 of 45 samples.
- **Cause.** Enrolment resolved the host on a virtual thread, which pinned its carrier, and did so before checking the sequence and the rate.
- **Fix.** The dry run and the rate limit come first. `UrlChecker` resolves on platform threads, at most 16 per operator.
- **Cost.** An operator's 17th concurrent enrolment gets 429.
- **Test.** `DirectoryTest.conflictingStatementIsRefusedBeforeItsHostIsResolved` and `UrlCheckerTest`.
