# A fast clock without a signer failed 22 minutes after its proof

**Found by** a model, as a lead, and reproduced by a developer, a model, with injected clocks. **Partly fixed.**

**Symptom.** A running client's clock was an hour ahead, and no signer answered. 25 minutes after its proof, it refused a new root with the reason `clock`. So did a caller that demands `proof`.
Release 0.5.0 used such a proof for 6 hours. Its guarantees exclude a fast clock without a signer, but its docs/design/time.md gives that period, so this is a regression of [the slew allowance](slew-behind-true-time.md).

**Cause.** A root that would expire within twice the allowance waits for a new proof. When none came, the client went to the fallback, which is never earlier than the wall clock,
although the root was fresh by the proof with the full allowance.

**Fix.** After a failed search, both clients use that proof if the root is fresh with the allowance, and the wall clock is later than that bound or the caller demands `proof`.
Other clients keep the fallback, whose ages are lower. The bound is the one that `proof` always uses, so no expired root passes.
A running Java client under `faketime`, an hour ahead, refused a replayed root of age 255 s before the fix, and now accepts it.

**Still open.** Such a client accepts roots up to an age of 300 s less one ninth of the time since its proof, so none after 45 minutes. A clock that stays an hour ahead reads the same as one that a daemon is slowing,
and accepting would bring back [that wrong answer](slewed-device-clock.md). Its test `slewedClockRejectsAnExpiredRoot` has the readings of a constant lead with a root of age 5 s, and demands a refusal.

**Tests.** `FreshnessTest.*TheSlewAllowanceWithoutASigner`; `time.test.ts`, "stays ahead accepts a root of age" and "satisfies a demand for a proof".
Expected failures: `fastClockAcceptsANewRootAnHourAfterItsProofWithoutASigner`, and the TypeScript case of 60 minutes.
