# A checkpoint copy on a slow link started over every 30 s

**Found by** an independent tester of the core, a model.

**Symptom.** At 6 Mbit/s, a wiped node had not copied a store of 45 MiB after 180 s and five attempts.

**Cause.** The 32 chunks in flight share the link, each had a fixed timeout, and one timeout discarded the copy.

**Fix.** Chunks use [the scaled timeouts](slow-peer-link-stops-origin.md). One that times out is requested again: once in any case, and further while other chunks arrive.

**Cost.** A source that stops answering is abandoned after about 2 minutes instead of 30 s.

**Tests.** `CheckpointDownloadTest.chunkThatTimesOutIsRequestedAgain`.
