# A certificate that was not valid yet replaced a valid one

- **Found by** an independent tester of the serving fixes, a model, in one run.
- **Symptom.** After the PEM files changed, the node served a certificate that clients refuse.
- **Cause.** The reload checked only the end of the validity period.
- **Fix.** It checks both ends. A refused pair is read again every 2 s, so it applies as soon as it is valid.
- **Cost.** A slow clock delays a renewed certificate by its offset, less the issuer's backdating.
- **Test.** `CertificateReloadTest.futureCertificateAppliesOnlyOnceItIsValid`.
