# Java took a truncated state file as new

**Found by** an independent tester of the clients, a model. After the file was truncated to 0 bytes, `lookup` showed a removed review again.

**Cause.** An empty file is accepted, so that `mktemp` can create it.

**Fix.** An update also creates `FILE.initialized`. An empty file is refused if that exists.

**Cost.** One `stat` per read and one `open` per update.

**Test.** `StoredTrustTest.emptyFileIsRefusedOnceItHasHeldAFloor`.
