# A mirror that started on a nearly full disk never served again

- **Found by** an independent tester of host faults, a model.
- **Symptom.** With 12 MB free in the temporary directory, two threads ended and the process stayed up.
- **Cause.** A source build extracts RocksDB in a static initialiser, which first ran on the apply thread and cannot be repeated. The package extracts nothing.
- **Fix.** `MirrorNode.start` loads the library, so the mirror exits with one line and its supervisor restarts it. A partly extracted library is deleted.
- **Cost.** The library loads before the mirror listens.
- **Test.** `NativeLibraryTest`.
