# Five faults in ACME orders

**Found by** a model that tried an IPv6 URL, and compared the code with Let's Encrypt's guidance. No public authority was tried.

| Symptom | Cause | Fix | Test |
|---|---|---|---|
| The order for an IPv6 URL was rejected | The host kept its brackets, so it was sent as a DNS name | The configuration strips them | `AcmePolicyTest.hostOfAnIpv6UrlIsOrderedAsAnAddress` |
| A lasting failure sent 24 orders a day, for which Let's Encrypt pauses a name | The longest delay was 59 minutes | It grows to a day | `AcmePolicyTest.lastingFailureEndsAtOneOrderADay` |
| A 160-hour certificate was renewed with 53 hours left | Every lifetime used two thirds | One under ten days uses half | `AcmePolicyTest.renewalStartsAtHalfOfAShortLifetimeAndTwoThirdsOfALongOne` |
| Orders ignored `HTTPS_PROXY` | acme4j has an HTTP client of its own | That client gets the transport's proxy and credentials | `AcmeProxyTest` |
| The status showed a failed renewal only two days before the expiry | It looked only at the certificate | The problem `certificate_order`, a metric and an alert | `DiagnosticsTest.failedCertificateOrderIsAProblem`, `alerts.test.yml` |

**Cost.** After a long failure, the next order can come up to a day after the repair, unless `backoff.json` is deleted or [the expiry is near](acme-backoff-outlasts-certificate.md).
