# A Node process of 0.5.0 erased the boot clock's reading

**Found by** an independent tester of the client fixes, a model.

**Symptom.** With a state file shared with 0.5.0, a clock set back by 120 s and no signer, the client accepted a root of age 308 s.

**Cause.** The reading was stored under the key `time`, which 0.5.0 overwrites.

**Fix.** As in Java, the key `boot-time` holds a copy of the proof. It has precedence during the same boot, unless its key epoch is older.

**Cost.** One more state write per time proof. A file that only 0.5.0 has written has no reading until the first new proof.

**Test.** `time-fallback.test.ts`, "if release 0.5.0 has replaced the stored proof".
