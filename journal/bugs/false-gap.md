# A false announcement made a mirror discard its deltas

- **Found by** an independent tester of mirrors, a model.
- **Symptom.** While one upstream announced every shard at version 2^40, the mirror emptied its shard logs every 4 s.
- **Cause.** The gap timer ran from the first claim, although the topic advanced and the next version did not exist yet.
- **Fix.** A shard's timer applies to one missing version, and a range that starts beyond the mirror's manifests is ignored.
- **Cost.** None known.
- **Test.** `SynchronizerTest.falseGapInAShardDiscardsNoDelta`.
