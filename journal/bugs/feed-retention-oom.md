# The feed exhausted a small origin's heap

- **Found by** an independent tester of consensus, a model.
- **Symptom.** With heaps of 256 MiB, a majority exited after 167 MB of writes.
- **Cause.** `OriginFeed` retained 256 MiB whatever the heap.
- **Fix.** It retains at most an eighth of the heap. docs/guides/install.md states a minimum memory. The tester's script then wrote 440 MB without an exit.
- **Cost.** Below a heap of 2 GiB, mirrors that lag in a burst need repair sooner.
- **Test.** `OriginFeedTest`.
