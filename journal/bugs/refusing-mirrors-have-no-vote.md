# One liar passed an expired root beside honest mirrors that refused the poll

**Found by** an independent tester of [the poll](one-liar-passes-expired-root.md), a model.

**Symptom.** Without shields or a signer, two honest mirrors were at their monthly cap, and answered 429 with a correct `Date`. Both clients, on a slow clock, accepted a liar's expired root in 4 of 4 lookups.

**Cause.** The poll read the header only of status 200. A mirror also refuses under overload, and just after a restart.

**Fix.** The header of any response counts.

**Cost.** A refusal counts towards the quorum, but has no root. A poll no longer waits for further mirrors in its place.

**Tests.** `TimeFallbackTest.dateHeadersOfRefusalsRevealASlowClock`; `time-fallback.test.ts`, "beside 2 honest mirrors that refuse every request".
