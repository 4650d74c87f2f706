# Repeated loss of large packets lengthens the pause of writes

**Found by** an independent tester of the core, a model, as a lead.

**Symptom.** In the tester's runs, the pause grew from 4 s to about 30 s. In a group of three logs in one JVM, each leader in turn lost its large packets while it appended 600 kB.
The next write committed after 4 s at a node's first such fault, 20 s at its second and 44 s at its third.

**Cause.** `TransferTimeouts` takes every expired transfer for a [slow link](slow-peer-link-stops-origin.md), and at least doubles the timeout, up to 16 times. Only a large transfer to the same member that succeeds reduces it.
The [path probe](leader-without-large-packets-stops-origin.md), which deposes the leader, starts only when that timeout expires.

**Fix.** A large request is [uploaded in fragments](../wide-area-replication.md), which report progress. An upload fails after 3 s without any, whatever happened
before, and the probe starts then. `TransferTimeouts` remains only for members of release 0.6.0.

**Rejected.** A reset of the factor at an election or a failed probe could keep it from growing on a slow link, where the origin would then stop for good.
A probe at the unscaled timeout would add 10 kB to the heartbeats' connection during every transfer on a slow link, and could cause elections there. Neither was tried.

**Test.** `ReplicationTest.repeatedLossOfLargePacketsStartsThePathProbeWithoutExtraDelay`.
