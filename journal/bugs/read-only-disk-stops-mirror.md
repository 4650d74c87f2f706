# A mirror did not start on a read-only disk

- **Found by** an independent tester of the mirror fixes, a model.
- **Symptom.** It exited with "data/lock: Read-only file system", where it should have forwarded lookups.
- **Cause.** `MirrorNode` opened `lock` for writing. The deletion of an earlier release's cache file could fail in the same way.
- **Fix.** A mirror that cannot write to an existing `lock` takes a shared lock on it. A failed deletion is logged.
- **Cost.** Two mirrors that both start while the disk is read-only do not exclude each other by this lock, but by [another](read-only-directory-locked-twice.md).
- **Test.** `DataDirectoryLockTest`.
