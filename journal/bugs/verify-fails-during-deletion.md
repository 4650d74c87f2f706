# `archive verify` took a deletion for damage

**Found by** an independent tester of the archive, a model.

**Symptom.** A purge during `archive verify` made it exit 1 with a missing base.

**Cause.** The reader kept the catalog from its start.

**Fix.** For a missing file it reads the catalog again. If that no longer lists the file, it throws `ArchiveChangedException`, and `verify` and `revert` start over. `restore` says that it can be repeated.
Holding every file open was rejected: a reader would keep the archiver from freeing space.

**Cost.** A repeated read.

**Tests.** `ArchiveFormatTest.readerStartsOverAfterADeletion`.
