# An archive URL became a local directory

**Found by** an independent tester of operators' mistakes, a model.

**Symptom.** `archive init --archive s3://...` succeeded, and the archive went to a directory named `s3:` on the local disk.

**Cause.** Any text was resolved as a relative path.

**Fix.** `init` and `run` refuse a path that starts with `~` or has a colon in its first component. Both print the directory, and `run` says when it creates an archive.
Any other later typing error in `archiver.json` fails [the check of the archive's id](late-mount-destroys-archive.md).

**Cost.** A local directory with such a name needs an absolute path, which `init` has always written.

**Tests.** `ArchiverTest.remoteOrUnexpandedPathIsRefused`.
