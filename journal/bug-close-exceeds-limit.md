# `close` could take 14 s instead of 3 s

**Found by** a developer, a model, while listing the costs of fixes. No release had the bug.

**Cause.** So that [a slow origin reveals a recovery](bug-slow-origin-never-reveals-recovery.md), `close` waited up to 11 s for the key-epoch
check, and then 3 s for writes.

**Fix.** Those waits share one deadline of 3 s. A check that `close` cancels is stored as unfinished, and the next process repeats it before
its first lookup. It is repeated only once, so a silent origin cannot delay every process. In Java, the final write of the state file is
outside the deadline, as in 0.5.0.

**Cost.** That lookup waits about 6 s for a silent origin, and at most 11 s, before its own search. This happens at most once per backoff
interval. Some call must wait: a check of two slow requests cannot end in a process that lives less long.

**Tests.** `KeyEpochTest.nextProcessAdoptsTheRecoveryFromASlowOrigin`; `key-epoch.test.ts`, "the next process adopts the recovery" and "a
silent origin delays no lookup".
