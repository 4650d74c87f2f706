# An origin node signs the time from before its pause when it resumes

**Found by** an independent tester of the cluster clock, a model. **Open.** It is the remainder of [an earlier fix](paused-leader-clock-moves-cluster-time.md).

**Symptom.** One of three healthy nodes was paused for 310 s with both of its clocks. Three clients with correct clocks, whose lookups waited for that node, all accepted its expired root with the time source `proof`.

**Cause.** The node dates its peers' samples by its own clocks, so those from before the pause still count as recent. Until the next samples arrive, it signs the old time for new nonces.

**No fix was attempted.** Nothing local reveals the pause. Each proof would have to wait for samples that were requested after its nonce arrived, which adds a round trip between origin nodes.
A node that holds over would still sign the old time, so the holdover would have to go too.

**Test.** Expected failure: `ClusterClockTest.resumedNodeSignsNoTimeFromBeforeItsPause`.
