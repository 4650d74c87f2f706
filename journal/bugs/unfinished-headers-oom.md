# Unfinished request heads exhausted the heap

- **Found by** an independent tester of the HTTP server and the directory, a model.
- **Symptom.** One address sent 5,000 short header fields on each of 3,000 connections, and the mirror exited with `OutOfMemoryError`.
- **Cause.** A connection's charge was released when it closed, but its decoder stayed reachable until the event loop had read all other ready
  channels. A cancelled request's charge ended after 10 s, even if its handler was still queued.
- **Fix.** The charge lasts until the pipeline is removed and the connection's handlers have ended. A refused charge is recorded as an overdraft, and
  until it ends, the client's input is not decoded. A limit on fields was rejected, because it covers neither pipelined requests nor long fields.
- **Cost.** One atomic read per socket read. A client above its share also loses the other connections that send in the same event loop iteration.
- **Test.** `MemoryAccountingTest.unfinishedHeadsOfOneEventLoopIterationStayWithinTheBudget` and
  `cancelledRequestStaysChargedUntilItsHandlerCompletes`.
