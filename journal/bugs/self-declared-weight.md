# A mirror chose its own weight

- **Found by** a model that reviewed the enrolment of volunteers.
- **Symptom.** A new mirror that declared 1,000 Mbit/s had 25 times the default weight within 25 s. A host without IPv4 got its full weight, although many clients cannot reach it, and nobody was told.
- **Cause.** The directory copied the weight from the mirror's statement, and audits did not record IP versions.
- **Fix.** From log format 6, a [weight grows with uptime](../weights.md). A host without IPv4 gains none, and `mirror join`, `admin mirrors` and the dashboard say so.
- **Cost.** A new mirror needs 30 hours to reach the default weight. Each step changes its directory entry, and each audit resolves the host once more. The time for these was not measured.
- **Remaining.** After six days online, a false declaration gets its weight. An IPv6-only mirror of an earlier log format keeps the weight that it had.
- **Tests.** `WeightSchedulerTest`, `MirrorProbeTest.onlyAHostWithoutAnIpv4AddressIsReportedAsIpv6Only`, and in `DirectoryTest`: `leaderRaisesTheWeightOfAnOnlineMirror`,
  `earlierLogFormatHasNoSlowStart` and `overviewHasTheSlowStartOnlyOnRequest`.
