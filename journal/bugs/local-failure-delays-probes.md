# After a failure of its own, a mirror ignored healthy holders

- **Found by** a model, by reading `Prober`.
- **Symptom.** In a simulation, a mirror had no socket for two minutes. 5 s later it could use none of 16 healthy holders.
- **Cause.** Probes that were never sent doubled the probe interval up to 45 s, like those of a dead node. Only a lookup that found neither a holder nor a ready
  origin node shortened it.
- **Fix.** After a local failure, the next probe is due within 4 s.
- **Rejected.** Keeping the previous result: searches would wait for holders that were never probed, and select holders that cannot be reached.
- **Cost.** One attempt per candidate in 4 s while the failure lasts. None reaches the candidate.
- **Test.** `HolderTableTest.holdersAreUsableWithinSecondsAfterALocalFailureEnds`.
