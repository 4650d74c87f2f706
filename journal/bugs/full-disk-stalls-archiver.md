# A backlog filled the disk and stalled the archiver

**Found by** an independent tester of the archive, a model.

**Symptom.** After a stop, the backlog took the last free byte. The archiver kept three bases and made no progress, even after a restart.

**Cause.** The thread that frees space was waiting for the log. A deletion also began by writing a new catalog, which needs space.

**Fix.** `BaseCleaner` deletes on a thread of its own, also during a download and without an origin majority. If the catalog cannot be written, the files go first.
A reserve file was the alternative. Another process can take the space that it releases, and a disk that is already full has none.

**Cost.** After a crash between such a deletion and the catalog's write, `archive verify` reports the deleted files as missing until they expire. The newest base and its log are not affected.

**Tests.** `ArchiveFormatTest.deletionFreesSpaceWhileNoCatalogCanBeWritten`. Only the tester's script, on a 64 MiB tmpfs, covers the separate thread.
