# A PING flood over TLS exhausted direct memory

- **Found by** an independent tester of combined faults, a model.
- **Symptom.** A mirror logged `OutOfMemoryError` for direct buffers, and an origin node grew from 306 to 1,691 MiB.
- **Cause.** After a connection error the close waited 3 s for the TLS flush, while the connection kept decoding frames and queuing replies.
- **Fix.** A connection error disconnects at once, later input is discarded, and the TLS close waits 1 ms.
- **Cost.** A peer that violates HTTP/2 gets no GOAWAY.
- **Test.** `PeerFloodTest.floodOverTlsByAPeerThatReadsNothingIsNotConsumed`.
