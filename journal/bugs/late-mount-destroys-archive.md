# An archiver that started before its volume was mounted destroyed the archive

**Found by** an independent tester of operators' mistakes, a model.

**Symptom.** The archiver created a second archive on the empty mount point. Once the volume was mounted, it overwrote the real catalog, and `restore` refused the archive.

**Cause.** Any empty directory counted as a new archive, and files were written by path with no check of where the path led.

**Fix.** `archiver.json` holds the archive's id from the first start on, and a directory without that archive is refused unchanged. Each write and deletion compares the lock file's inode with the locked one.
The process exits when they differ. See [the design](../archive-identity.md).

**Cost.** One `stat` per write. The previous release refuses an `archiver.json` that has `archive_id`.

**Tests.** `ArchiverTest.startOnAnEmptyMountPointOrAnotherArchiveIsRefused`, `configurationWithoutAnArchiveIdAdoptsTheExistingArchive`; `ArchiveFormatTest.writerDoesNotChangeADirectoryThatHasReplacedItsOwn`.
