# One address stopped the origin with enrolment statements

**Found by** an independent tester of the limits, a model.

**Symptom.** 25,000 self-signed statements per origin node, each with its signature line 16 times, stopped signing and writes for 10 to 29 s, and administration for over 40 s, on one processor per node.

**Cause.** Each request got a virtual thread, which verified every line and then read the cluster time. The threads queued without a bound ahead of administration, and contended for the clock's lock with Raft.

**Fix.** `FairWorkQueue` runs such work on one platform thread per route, serves the addresses in turn, and holds 1,024 tasks; the address with the most loses its newest. Enrolment verifies there,
and reads the cluster time only for a sender with a credential. The witness, the log of roots, metrics, readiness and status had the same mistake, and use it too.
A statement has exactly one signature, and a note's repeated signature line is verified once.

**Not adopted.** Cancelling the tasks of a closed connection. The bound already limits what a sender leaves behind to 1,024 tasks, and others get their turns meanwhile.

**Cost.** Concurrent scrapes of one node run one after another. The lookup and write paths are unchanged.

**Tests.** `FairWorkQueueTest`, `DirectoryTest.statementWithARepeatedSignatureIsRefused`.
