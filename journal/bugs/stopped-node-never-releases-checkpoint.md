# A node that stopped just after catching up suspended its source's compaction

**Found by** `ReplicationTest.compactionRemovesOldBytesAndALaggingFollowerGetsACheckpoint`, which timed out once on a busy machine.

**Cause, from reading.** A node tells the source of its checkpoint asynchronously that it has caught up. Closing the node cancelled that call, and the source
kept its export and its whole log for the 5 minutes until the export expired.

**Fix.** `close` waits up to 2 s for the call. After a crash the export still has to expire.
