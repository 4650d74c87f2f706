# A forged time proof caused no ban

- **Found by** a model that read the code. Only the test below has shown it.
- **Symptom.** A mirror rejected an upstream's forged proof, and kept asking it.
- **Cause.** `TimeRouter` bypassed the health records.
- **Fix.** A forgery bans the upstream. A refusal or a long path, which honest relays also produce, does not.
- **Cost.** None.
- **Test.** `TimeRelayTest.upstreamThatForgesATimeProofIsBanned`.
