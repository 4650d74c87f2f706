# An `Alt-Svc` without quotes tagged a Firefox installation

**Found by** an independent tester of the extension, a model. Firefox connected to the mirror's unique address with each lookup,
also after a restart, and the mirror stayed in use.

**Cause.** The extension and the audit searched for a quoted host, but Firefox also accepts a bare one.

**Fix.** Both allow only `clear` and entries of the form `PROTOCOL=":PORT"` with plain parameters. The extension also reads a
quoted `ma`.

**Cost.** A mirror with a malformed `Alt-Svc` is delisted, even if it names no host.

**Test.** `private-fetch.test.ts` and `TrackingHeadersTest`, which share `test-vectors/tracking-headers.json`.
