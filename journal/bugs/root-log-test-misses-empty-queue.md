# The extension's test of the log waited for a state that lasts milliseconds

**Found by** the full test suite, in one run of the extension's tests.

**Symptom.** `root-log.test.ts` timed out after the forged root, waiting for an empty queue of roots.

**Cause.** The check found the conflict and emptied the queue. The conflict makes every view refresh, and the refreshed answer queued a new root, which is due four minutes later.
The test passed only if it polled in between. With a pause of 4 s before the first poll, both browsers had the evidence and one pending root, and both failed.

**Fix.** The extension is right, and unchanged. After its one alarm, the test waits for the evidence. The client's `root-log.test.ts` checks that a conflict empties the queue.
