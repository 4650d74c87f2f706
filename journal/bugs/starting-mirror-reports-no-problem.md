# A starting mirror briefly reported no problem

- **Found by** a developer, a model, in the set-up of a tester's script. Release 0.5.0 has it too.
- **Symptom.** For under a second, the status of a new mirror listed no problem and no shard. A script that waited for an empty list continued before the download.
- **Cause.** The mirror serves its first root before it applies the directory, and `Diagnostics` reported `starting` only without a root.
- **Fix.** A mirror that receives versions reports `starting` until its shards are assigned. One that serves only its saved root does not.
- **Test.** `DiagnosticsTest.mirrorThatReceivesVersionsIsStartingUntilItHasADirectory`.
