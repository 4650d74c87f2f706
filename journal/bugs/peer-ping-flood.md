# A volunteer's PINGs silenced the mirrors that subscribed to it

- **Found by** an independent tester of the HTTP server and the directory, a model.
- **Symptom.** The victim sent three times its `uplink_mbps` in acknowledgements, and answered 1 of 285 lookups.
- **Cause.** An outgoing connection answered any number of PINGs, SETTINGS and frames on closed streams.
- **Fix.** A token bucket bounds those replies, and a peer that exceeds it is disconnected. Frames on closed streams get no reply. An exceeded monthly
  cap also closes outgoing connections.
- **Cost.** None known.
- **Test.** `PeerFloodTest.floodCausesFewReplies`.
