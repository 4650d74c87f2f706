# The origin's announcements grew with its subscribers

- **Found by** an independent tester, a model, as the remainder of [an earlier bug](feed-announcements-exceed-budget.md).
- **Symptom.** 40 polling mirrors without slots drew 17.9 kB/s of announcements, where the whole budget was 9.4 kB/s.
- **Cause.** Only payloads were charged.
- **Fix.** `AnnouncementQueue` gives mirrors without a slot up to half of the fallback budget, in turns: 4.1 kB/s in the same run. A refused poll no longer cancels a mirror's download. At first, announcements took their half before a debt took its own, and a cut-off fleet of 24 caught up in 13 to 23 s instead of 5 or 6. Now they share one half, and it took 2 to 6 s. Slot holders' announcements were [charged later](slot-announcements-exceed-budget.md).
- **Cost.** Beside those 40, an honest mirror without a slot or peer lagged by up to 5 versions instead of 2. A 0.5.0 mirror subscribes again after a refusal.
- **Test.** `OriginPolicyTest.announcementsShareTheBudgetWithPayloadsAndReachEveryMirror` and `payloadsKeepHalfOfTheBudgetBesideAnnouncementsAndADebt`; `SynchronizerTest.refusedAnnouncementCancelsNoDownloadFromTheOrigin`.
