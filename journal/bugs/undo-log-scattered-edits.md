# The undo log did not serve a large company with scattered edits

- **Found by** an independent tester of the fixes, a model. A regression of [this fix](undo-log-large-takedown.md), never released.
- **Symptom.** A lagging full mirror stored the deletion of every 20th of a company's 80,000 reviews of 150 bytes, and restarted. It logged `Cannot serve version 77`, and `restore` advised the backup's version 65.
- **Cause.** The overlay's limit of 16 MiB counts each loaded page twice. Scattered keys load most of a company's pages, so its size decided, not the number of edits.
- **Fix.** An overlay that exceeds 16 MiB is built again with a limit of 48 MiB, under a lock that is held until its reader returns or throws. Smaller buckets never wait.
  With separate processes, `restore` recovered the last complete version in that case, and with four companies of 100,000 reviews and 2,000 deletions each, in one run each with a 768 MiB heap.
- **Cost.** The estimated heap of four concurrent requests can be 32 MiB higher. Each requested range of a large bucket first builds 16 MiB in vain, and waits for up to three others, which counts towards the requester's timeout.
  In another run of the first case, with the default 256 MiB heap, at most 71 MiB remained after a full collection. Four large buckets were not run with that heap.
- **Still open.** A bucket above 48 MiB is not served, such as 200,000 reviews of 150 bytes with scattered edits. Before the earlier fix, up to 2 MiB of entries were served with no bound on the heap.
- **Rejected.** No overlay limit for few entries, because a peer's requests could then fill the heap. Refusing a request while the lock is held, because the bucket would count as unavailable.
- **Tests.** `RestartedMirrorTest.undoLogRevertsScatteredDeletesInALargeCompanyForOneReaderAtATime`. The expected failure `undoLogRevertsScatteredDeletesInACompanyOfThirtyMegabytes` shows the limit and the warning.

**Lead.** An independent tester of this fix, a model, found no crash or deadlock in 430 requests at a heap of 256 MiB. In one run, four hand-built requests of 256 ranges each
still occupied all repair workers after 36 s, and other repair requests got 503. That was not repeated, and has no test.
