# Two slow `Date` headers of five passed an expired root

**Found by** an independent tester of [the poll](one-liar-passes-expired-root.md), a model.

**Symptom.** Without shields or a signer, two of five mirrors had a slow `Date`, and one of the honest three took up to 0.6 s to respond. Both clients, on a slow clock, accepted an expired root in 4 of 4 lookups.

**Cause.** The wait ended at three responses. With the answering node's header, that gave a 2:2 tie, which accepts, while the deciding response was pending.

**Fix.** If the root has expired by exactly half of the headers, the answer waits for the pending responses too.

**Cost.** On a tie beside a silent mirror, a lookup waits for the rest of the poll's 5 s (not measured). Without a tie, nothing changes.

**Rejected.** A quorum of four. One silent mirror of five would then delay every poll by 5 s.

**Tests.** `TimeFallbackTest.pendingResponseBreaksATieWithTwoLiars`; `time-fallback.test.ts`, "beside a second liar and 3 honest mirrors".
