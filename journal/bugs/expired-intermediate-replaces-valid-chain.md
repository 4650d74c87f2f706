# An expired intermediate certificate replaced a valid chain

- **Found by** an independent tester of the serving fixes, a model.
- **Symptom.** The node logged "Reloaded the certificate", and clients' handshakes failed with "certificate has expired".
- **Cause.** `ServerTls` checked the validity period of the leaf only.
- **Fix.** `CertificateChain` checks each intermediate below the first root. A root is self-signed, in the JDK's trust store, or that of the served
  chain, so an expired cross-signature of one is accepted.
- **Cost.** A new chain with an expired cross-signature of any other root is refused while the served chain is valid.
- **Test.** `CertificateReloadTest.invalidIntermediateDoesNotReplaceAValidChain` and `expiredCertificateThatClientsDoNotNeedIsAccepted`.
