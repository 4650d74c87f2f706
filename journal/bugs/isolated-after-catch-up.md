# A node served nothing if no seal followed its catch-up

**Found by** an independent tester of the origin, a model.

**Symptom.** A restarted follower whose peers were killed before the next seal served no version, although its disk was current.

**Cause.** Only versions sealed after the catch-up were published, and `IsolatedReads` did nothing once the node had caught up.

**Fix.** `IsolatedReads` also publishes the stored version of a node that has caught up, if it has no majority or nothing is sealed, as without cluster time.

**Cost.** Such a node opens a store snapshot every 3 s.

**Tests.** `OriginFaultTest.nodeThatCatchesUpWhileNothingIsSealedServesItsLastVersion`.
