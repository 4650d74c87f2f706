# A mirror's public page named the origin's proxy

- **Found by** an independent tester of the audits, a model.
- **Symptom.** With the origin behind `HTTPS_PROXY`, the page of an unreachable mirror showed the proxy's private address and port. By reading, it would also show a private address from the origin's resolver.
- **Cause.** The origin sent the mirror the whole transport error of its audit.
- **Fix.** The mirror receives only listed causes, such as a refused connection or a fault of its certificate. Masking addresses was rejected, because it would miss host names. The operator still sees the whole error.
- **Cost.** For an unlisted cause, the volunteer has to ask the operator.
- **Tests.** `PublicReasonTest`, `DirectoryTest.onlyTheOperatorSeesTheWholeTransportError`.
