# Two archivers could write one archive

**Found by** an independent tester of the libraries' contracts, a model.

**Symptom.** A second `archive run` started beside the first. Each overwrote the other's catalog, and `restore` refused the result.

**Cause.** At its start the writer synced every file in the directory, the lock file too. Closing that descriptor released the process's POSIX lock.

**Fix.** The writer syncs only data files and the directory, and `ArchiveLock` alone opens the lock file.
`StagingDirectory` had the same mistake: its search for abandoned directories unlocked those of its own process. It now skips them.
Its shutdown hooks also run one at a time, because a tester once saw those of two nested directories collide. That race was not reproduced, and has no test.

**Cost.** None. An archiver of the previous release holds no lock, so it must be stopped before the new one starts.

**Tests.** `ArchiveFormatTest.reopenedArchiveExcludesAWriterInAnotherProcess`, `StagingDirectoryTest.anotherProcessKeepsBothDirectoriesOfThisOne`. Both use a second process.
