# The wait after a failed renewal outlasted the certificate

- **Found by** an independent tester of ACME, a model, with Pebble and a shifted clock.
- **Symptom.** Orders failed until hour 150 of a 160-hour certificate. The next was due at hour 174, although the authority was back at hour 159. The previous release renewed in time.
- **Cause.** The [delay of up to a day](acme-orders-and-renewals.md) ignored the expiry.
- **Fix.** Before the expiry, a delay is at most half of the remaining time, or 59 minutes if that is longer. An authority's `Retry-After` still extends it.
- **Cost.** In the test's lasting failure, 13 orders precede the expiry instead of 9.
- **Test.** `AcmePolicyTest.failedRenewalIsRepeatedMoreOftenAsTheExpiryApproaches`.
