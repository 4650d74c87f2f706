# A paused Node process of 0.4.0 could lower the version floor

**Found by** a developer, a model, by reading the code. Release 0.5.0 documented it.

**Cause.** 0.4.0 reads the state file, writes `FILE.tmp` and renames that over it. It relies on a lock that other processes take over after 5 s,
so it overwrites what they stored during its pause.

**Fix.** Before it reads the file, a writer replaces `FILE.tmp` with a directory. Writing to that fails, as does renaming it over a file.

**Rejected.** Doing so only on a takeover of the lock misses one by another old process. A second copy of the floor protects no process of 0.5.0.

**Cost.** Lookups of a 0.4.0 Node process fail with a `StorageError` once this release has written its file. Processes of 0.5.0 are not affected.
If the pause ends during the file's very first write, the directory can take the file's name; lookups then fail until it is removed.

**Test.** `state-store.test.ts`, "keeps an update made while release 0.4.0 was paused", which performs the file operations of 0.4.0.
