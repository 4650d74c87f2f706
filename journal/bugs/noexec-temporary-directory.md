# A `noexec` temporary directory gave a stack trace of 106 lines

- **Found by** an independent tester of host faults, a model.
- **Symptom.** A mirror of a source build exited with an `UnsatisfiedLinkError`.
- **Cause.** A source build extracts its native libraries there, which no page said. The package is not affected.
- **Fix.** Every command reports that error in one line, with the directory and the remedy. docs/guides/install.md states the requirement.
- **Cost.** None.
- **Test.** `NativeLibraryTest`, with a temporary directory that is unusable in another way.
