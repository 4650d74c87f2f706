# One large entry on slow peer links stopped all signing

**Found by** an independent tester of the core, a model.

**Symptom.** On links of 5 Mbit/s, nothing was signed for 327 s after one `admin purge`, and lookups failed. A write of 7 MiB had the same effect.

**Cause.** The append was cancelled at a fixed timeout and sent again from its first byte, indefinitely. Heartbeats succeeded, so the leader stayed.

**Fix.** `TransferTimeouts` gives each large transfer to a member twice the share of its timeout that the previous one used, up to 16 times the timeout.

**Rejected.** Smaller batches do not help a single large entry. A unary gRPC call reports no progress on which a timeout could depend.

**Cost.** The first attempt on a slow link is still wasted. After a slow transfer, a dead connection takes longer to notice. Links below about 0.5 Mbit/s remain too slow.

**Tests.** `ReplicationTest.largeEntryCommitsOnLinksThatAreTooSlowForItsFirstTimeout`.
