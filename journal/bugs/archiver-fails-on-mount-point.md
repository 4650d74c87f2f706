# The archiver could not start in the root of an ext4 volume

**Found by** an independent tester of the libraries' contracts, a model.

**Symptom.** `archive run` exited because it could not read `lost+found`.

**Cause.** The sync at the start walked the whole tree.

**Fix.** It opens only the archive's own files, which also fixes [the lost lock](second-archiver-corrupts-archive.md).

**Cost.** None.

**Tests.** `ArchiveFormatTest.entriesThatAreNoPartOfTheArchiveAreNotOpened`.
