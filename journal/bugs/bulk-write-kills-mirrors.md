# A bulk write ended honest mirrors

- **Found by** an independent tester of recorded histories, a model.
- **Symptom.** One `write` of 600,000 scores ended a mirror with OutOfMemoryError.
- **Cause.** That of [bulk-write-oom](bulk-write-oom.md).
- **Fix.** The same.
- **Cost.** In one run of the tester's script, on four shared cores, every mirror served the last score within 35 s.
- **Test.** The same.
