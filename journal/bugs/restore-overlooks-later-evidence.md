# A restore overlooked three signs of a later state

**Found by** an independent tester of the archive, a model, from reading.

**Symptom.** Tests confirmed each. With an archive, a mirror's later writes caused no refusal if some source knew a newer key epoch than their signer's. The next version could be below those of a later timeline.
An enrolment that only a survivor's log had was dropped silently.

**Cause.** Such offers were filtered out before the planner saw them; the version bound used only the recovered version and the offers; and every command without a credential counted as one that the nodes repeat.

**Fix.** An offer of a replaced key is untrusted, as in a recovery: it is never adopted, and is dropped only explicitly. The bound includes the end of every local source. An enrolment counts as a write.

**Cost.** None measured.

**Tests.** `RestoreTest.laterWritesOfAnEarlierKeyEpochAreDroppedOnlyExplicitly` and `enrolmentThatOnlyASurvivorsLogHasIsDroppedOnlyExplicitly`, `ArchiveRestoreTest.nextVersionExceedsThoseOfALaterTimeline`.
