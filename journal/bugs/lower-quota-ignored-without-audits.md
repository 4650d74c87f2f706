# With audits disabled, a lower quota did not reduce a mirror's assignment

- **Found by** an independent tester of the mirror fixes, a model. It is a regression of [this fix](enrolment-waits-for-store-scan.md).
- **Symptom.** With `audit_interval_millis` 0, a mirror that lowered its quota to 20 MiB stayed listed for 16 of 16 shards, and dropped 9 by itself.
- **Cause.** An origin node that had not scanned its store left the reduction to the rebalancer, which runs only with audits.
- **Fix.** Without a rebalancer, the enrolment request applies a lower quota by the current size estimates, as in 0.5.0. It starts no scan.
- **Rejected.** Running the rebalancer would move shards, which the setting disables.
- **Cost.** With that setting, before a first scan, overwritten data count, so a lower quota can remove more shards than necessary.
- **Test.** `ShardSizeTest.lowerQuotaIsAppliedAtOnceIfAuditsAreDisabled`.
