# A clock that was set back between processes delayed the key-epoch check

- **Found by** the history checker, once a developer, a model, had removed its excuse for set-backs.
- **Symptom.** In `missed-recovery-after-set-back` (seed 2301), both clients accepted a stolen key 65 minutes after the recovery, with the origin reachable. The devices had no boot clock, like the extension.
- **Cause.** Between such processes only the wall clock carried the hourly timer, and it had been set back by 10 minutes.
- **Fix.** A check also stores the proven time. Any later difference between the proven and the device's elapsed time counts as elapsed.
- **Rejected.** The proven time alone, which the thief can hold still. A check at every start, which would send each restart of an extension's worker to the origin.
- **Limit.** If the thief signs a time that is slow by the set-back, every input equals that of a shorter interval.
- **Cost.** A clock step can bring one check forward.
- **Test.** `KeyEpochTest.setBackWithoutABootClockDoesNotExtendTheInterval`, `key-epoch.test.ts` and that scenario.
