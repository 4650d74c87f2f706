# A mirror's public page quoted a failed ACME order

- **Found by** an independent tester of ACME, a model.
- **Symptom.** After a failed renewal, the page showed the ACME directory's URL, including a key in its query, and the path of the data directory.
- **Cause.** The problem `certificate_order` quoted the message that was written for the log.
- **Fix.** The status learns only whether the order failed, and refers to the log.
- **Cost.** `mirror status` reads the same status, so it lacks the reason too.
- **Test.** `DiagnosticsTest.failedCertificateOrderIsAProblem`.
