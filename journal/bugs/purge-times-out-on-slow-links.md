# `admin purge` timed out on slow peer links

**Found by** a model, with [peer links](slow-peer-link-stops-origin.md) of 3 Mbit/s.

**Symptom.** The request did not commit within its timeout. Each retry appended it again.

**Cause.** The entry is padded with 8 MiB of zeros to end its log segment, and those were sent as they are.

**Fix.** `PeerClient` has gRPC compress a request with such padding. The log format is unchanged.

**Cost.** None for other requests.

**Test.** `ReplicationTest.entryThatIsPaddedToEndItsSegmentCommitsAtOnceOnSlowLinks`.
