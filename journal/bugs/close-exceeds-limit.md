# `close` could take 14 s instead of 3 s

**Found by** a developer, a model, while listing the costs of fixes.

**Cause.** So that [a slow origin reveals a recovery](slow-origin-never-reveals-recovery.md), `close` waited up to 11 s for the key-epoch
check, and then 3 s for writes.

**Failed attempt.** `close` cancelled the check after 2.5 s, and the next process repeated it before its first lookup. An independent tester of that change, a model,
showed that lookups with a deadline then failed while the origin was silent: 12 of 12 with 900 ms, although a mirror answered in 0.1 s.
Such processes also never adopted a recovery from a slow origin. It was undone.

**Open.** Some call must wait, because a check of two slow requests cannot end in a process that lives less long. In `close`, the wait fails no lookup.
Silent nodes cause about 6 s of it; 14 s needs two slow responses and a stalled disk. Three alternatives were rejected without a trial:

- One request instead of two: a response of 4 s still exceeds the limit, and after 3 s the client cannot tell it from silence.
- Continuing the check after `close` returns: the process still lives as long, or exits and loses the check, and [state is written after `close`](hint-written-after-close.md).
- Waiting only if the previous process's check was cancelled: `close` still exceeds 3 s, and one more process accepts the stolen key.

**Tests.** `key-epoch.test.ts`, "a slow origin delays no lookup of the next process", and the expected failure "close returns before a response that takes 4 s".

**Independent check,** by a model that did not write the change. Undoing the attempt removed the limit on `close` from both clients' tests, and left Java without
an expected failure. That is now `KeyEpochTest.closeReturnsBeforeAResponseThatTakesFourSeconds`. The assertions on adopting a recovery became stricter.
