# A false progress report outlived its credential

**Found by** an independent tester of the archive, a model.

**Symptom.** One report with huge numbers silenced the archive's warning and ended the wait of a purge. Replacing the token did not help.

**Cause.** A node kept the maximum of all reports until its process ended, and peers copied it.

**Fix.** A node limits each report to its own log, version and time. It counts only the archiver's current credential, forgets everything when that changes, and names it when it asks its peers.

**Cost.** A node that is behind the archiver learns the rest from the next report, 100 ms later. Reports with an operator's token no longer count.

**Tests.** `ArchiverTest.reportCannotCoverLaterVersions`, `progressEndsWithItsCredential`; `ArchiveTrackerTest.progressOfAReplacedCredentialIsNeitherKeptNorShared`.
