# Two mirrors could lock one read-only data directory

- **Found by** the developer of [the read-only start](read-only-disk-stops-mirror.md), a model.
- **Symptom.** A second process got the lock too. Both could write `top-tree` once the disk was writable again.
- **Cause.** Java's exclusive file lock needs a writable descriptor, so both took a shared one.
- **Fix.** On a read-only disk, a mirror also takes an exclusive `flock` on the directory.
- **Cost.** Three calls of the C library, only on such a disk.
- **Test.** `DataDirectoryLockTest.unwritableLockFileExcludesASecondProcessUntilItIsReleased`.
