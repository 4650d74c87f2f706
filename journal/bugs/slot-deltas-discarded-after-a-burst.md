# After a burst of edits, the deltas of some shards did not leave the origin for 25 s

- **Found by** the full fleet: 1,120 mirrors at 150,000 lookups/s.
- **Symptom.** 2.8% of the lookups failed while two regions were lost, from second 340. Mirrors refused 576,000 attempts
  with "no source for a queried bucket", and the origin got 18,000 requests/s.
- **Evidence.** The refusals began at second 330, before that loss. An origin outage had ended at 320, and the writer's
  backlog made two versions of 7,860 and 6,090 edits. Roots kept flowing, but the shields served no version after 1064
  until about second 352. In each shard, almost all holders had received the same number of bytes at second 340, and 7 of 16
  shards caught up only later. Holders answered 122 section requests/s per mirror with status 404; the steady rate is 0.
  Each such search continued to a shield and the origin, which the lost regions' clients then needed as well.
- **Cause.** The origin sends each delta to a slot's holder once. The large summaries delayed manifests by up to 3 to 5 s,
  so one batch had several deltas beyond the holder's newest manifest. The holder kept the first and discarded the rest.
  Its repeated request had no grant, nor had a later holder that was over two versions behind. That left the fallback
  queue, whose budget follows the current edit rate. The fleet logged no feed requests, so this step is inferred from the
  code and from the reproduction below.
- **Fix.** A holder keeps every delta until its manifest arrives. A new holder gets up to 32 versions that its slot has
  sent to nobody. Those bytes are deducted from the unused slot budget that the fallback queue gets later.
- **Reproduction.** 88 mirrors in one process on a busy machine, with the origin's manifests delayed by 4 s for 8 s,
  and the fallback queue disabled to model an exhausted budget. Before the fix, a shard stalled until the end in 1 of 2 runs,
  and the request log showed the sequence above. After it, 0 of 4 stalled. Shorter delays stalled neither build.
- **Cost.** A holder retains the batches that were in flight, usually one of at most 1 MiB, instead of one delta.
- **Not fixed.** Holders of 0.6.0 still discard such deltas. A single delta of over 1 MiB that precedes its
  manifest exceeds the response limit and is lost to the slot, as `SyncKnownIssuesTest` reproduces with 2 MB.
  A lookup of a bucket that no holder has still reaches the origin.
- **Tests.** `PayloadDownloaderTest.slotDeltasThatPrecedeTheirManifestsAreKeptUntilTheManifestsArrive`,
  `OriginPolicyTest.lateSlotHolderGetsWhatItsPredecessorHasNotDownloaded` and
  `OriginPolicyTest.egressStaysWithinTheBudgetWhenSlotHoldersDownloadOnlyBacklogs`.
