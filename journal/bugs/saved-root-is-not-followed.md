# Mirrors did not follow a restarted peer's newer version

- **Found by** a model that read the code. A developer, also a model, then showed it on separate processes.
- **Symptom.** With the origin down, two restarted mirrors served versions 26 and 33. After 70 s the first still lacked a write of version 29.
- **Cause.** A mirror that restarts on its saved root has no payloads, and a version could be entered only through one.
- **Fix.** After 15 s without a manifest, `SavedRootDetector` verifies such a root, and the mirror fetches that version's top tree and directory. The write then arrived 19 s after the start. We did not save payloads, which would write every summary to disk.
- **Cost.** That mirror repairs the changed buckets. No format changed. A partial mirror that restarts on the newest version needed [another fix](saved-root-forwards-nothing.md).
- **Test.** `SynchronizerTest.stalledMirrorsMoveToARootWithoutPayloadsAndRejoinTheFeed`.
