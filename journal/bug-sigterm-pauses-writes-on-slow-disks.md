# A leader's SIGTERM pauses writes on slow disks (open)

- **Found** in a measurement of the [fix for elections on slow disks](bug-slow-disk-prevents-election.md).
- **Symptom.** The operator's guide promises that writes continue when the leader gets SIGTERM. With 600 ms per fsync, they paused for 14 to 19 s.
- **Cause,** from the code. The successor's round of votes needs three fsyncs, but ends after 0.5 to 1 s. `ElectionBackoff` lengthens that timeout only after
  two terms without a commit. The leader stops after 2 s in any case.
- **Fix.** None yet. The guide was weakened to "writes pause only for one election", which was also wrong, and has its promise again.
- **Test.** The expected failure `KnownIssuesTest.writesContinueAfterATransferOfLeadershipOnSlowDisks` in `consensus`. It delays only the votes, by 1.8 s,
  and the next write took 4.4 s in one run. Without that delay, the write meets the test's limit of 2 s.
