# A certificate that was unreadable at first was never loaded

- **Found by** an independent tester of the HTTP server and the directory, a model.
- **Symptom.** After `chmod` made a renewed key readable, the mirror kept the old certificate.
- **Cause.** The files' versions were recorded before the read, and `chmod` does not change them.
- **Fix.** They are recorded after a successful load, and only a changed failure is logged. An expired certificate no longer replaces a valid one.
- **Cost.** Invalid files are read every 2 s.
- **Test.** `CertificateReloadTest.failedReadIsRetriedAlthoughTheFileAttributesAreUnchanged`.
