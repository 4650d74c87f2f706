# A stalled log reader stopped a node

**Found by** an independent tester of host faults, a model.

**Symptom.** With standard error on a full pipe, one log line made a mirror stop answering altogether. An origin leader in that state did not rejoin after a pause.

**Cause.** The logger wrote synchronously, in places under locks that the event loops or Raft need.

**Fix.** A node writes standard error and standard output through 1 MiB buffers, each with its own thread. It drops the excess, and reports the byte count when the reader returns.

**Cost.** Lines in the buffer are lost on SIGKILL. An exit waits up to 2 s for a stalled reader.

**Tests.** `NodeProcessGuardsTest`.
