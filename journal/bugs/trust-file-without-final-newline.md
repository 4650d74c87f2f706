# `keys sign` refused a trust root as an editor saves it

**Found by** an independent tester, a model.

**Symptom.** A file with CRLF and no final newline failed with "expected a note". So did a byte order mark or surrounding blank lines.

**Cause.** `KeyFiles.readTrustRoot` normalised only CRLF.

**Fix.** `keys sign`, `--trust-root` and `--origin-root` share one reader, which normalises all of these. The error for UTF-16 names the file and UTF-8. No cost.

**Test.** `KeyFilesTest`.
