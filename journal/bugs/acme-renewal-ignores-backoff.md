# A failed ACME renewal waited an hour

- **Found by** an independent tester, a model.
- **Symptom.** No second order followed a failed one within 130 s, although the first delay is 1 minute.
- **Cause.** The backoff only forbade orders, and the check ran hourly.
- **Fix.** The next check is scheduled for the end of the delay.
- **Cost.** None known.
- **Test.** `AcmePolicyTest.checkAfterAFailedRenewalFollowsTheBackoff`.
