# A few seconds at the task limit left a node running but dead

**Found by** an independent tester of host faults, a model.

**Symptom.** After 2 to 5 s at `RLIMIT_NPROC`, an origin node kept running without working. In some runs it stayed the leader, and nothing was signed.

**Cause.** `-XX:+ExitOnOutOfMemoryError` ignores a failed thread start. The error ended periodic threads or vanished in futures, and reporting a fatal error needed a new thread itself.

**Fix.** The JVM now aborts where that error is thrown (`cli/jvm.options`), which also covers libraries and futures. `NodeProcessGuards` halts a node when any thread
dies of an `Error`. `RaftNode` reports a fatal error on the calling thread.

**Rejected.** Catching the error at each executor and future would miss those in Ratis, gRPC and Netty.

**Cost.** A node exits even where it could have done without the thread, and leaves an `hs_err` file.

**Tests.** `NodeProcessGuardsTest`.
