# A peer could send unlimited frames that nobody had requested

- **Found by** a model, as the remainder of [an earlier bug](peer-ping-flood.md).
- **Symptom.** After one request, the Java transport read all 40 to 68 MB of a flood of PING acknowledgements, PRIORITY, WINDOW_UPDATE, unknown frames or DATA on a closed stream.
- **Cause.** Only response bodies and frames that need a reply had limits.
- **Fix.** `InputBudget` counts a connection's input below TLS, for both HTTP versions, and closes it when requests and bodies do not account for it.
- **Cost.** One more handler per read. A response far above its request's size cap can now close the connection, and interrupt other requests on it.
- **Limit.** Each new connection has a new 256 KiB, but only a request opens one.
- **Test.** `PeerFloodTest.floodOverTlsByAPeerThatReadsNothingIsNotConsumed`, and `responseInFlightAtCancellationKeepsTheConnection` for honest peers.
