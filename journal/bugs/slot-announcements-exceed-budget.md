# Announcements to slot holders exceeded an idle origin's budget

- **Found by** a developer, a model, as the remainder of [an earlier bug](feed-announcements-exceed-budget.md).
- **Symptom.** At one edit a second, three origin nodes sent 54 kB/s to 100 mirrors. Six copies for the slots and 8 KiB/s per node allow 36 kB/s.
- **Cause.** Up to 6 holders per topic got every announcement without a charge.
- **Fix.** Only the global topic's holders still do, since roots enter the mesh through them. A shard's holder gets one per term, which it needs to request
  its deltas. Its later ones wait in `AnnouncementQueue`, behind mirrors without a slot.
- **Result.** 34 kB/s, and edits were visible after 2.6 s instead of 2.4 s. Among 60 mirrors of which 50 withhold sync: 34 instead of 51 kB/s, and 2.7 instead of 3.3 s.
  One run each of `bench dissemination --edit-rate 1 --mirror-coverage 0.125 --origins 3`.
- **Rejected.** Charging the first one too gave 28 kB/s, but a slot would stay unused whenever the queue is long.
- **Cost.** In a nearly idle network, a shard's holder without working peers gets roots less often. A 0.5.0 mirror ends its subscription at a refusal, and
  uses its slot again only after its turn in the queue.
- **Limit.** The first announcements, one per shard in 2 s, are not charged. By calculation, they alone exceed the minimum budget of three idle nodes from about 64 shards.
- **Test.** `OriginPolicyTest.slotHoldersAnnouncementsStayWithinTheBudgetOfAnIdleStream`; for the limit, `knownIssueFirstAnnouncementsOfSlotsAreCharged`.
