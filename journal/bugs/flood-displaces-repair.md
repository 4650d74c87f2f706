# A higher-class flood displaces refresh, repair and bulk responses

- **Open. Found by** a developer, a model, by reading.
- **Symptom.** In a simulated minute with three addresses that flood sync requests, a node served none of 1,182 refresh batches, 31 repair responses or
  20 lookups of 2 MB. Without the flood it served all.
- **Cause.** These have no share of the uplink that is [reserved against higher classes](higher-class-flood-starves-lookups.md).
- **Not tried.** A share of their own must come out of that of lookups or sync. One bulk response would also fill a small share for seconds, and shed the
  lookups whose share includes it.
- **Test.** `AdmissionControllerTest.knownIssueHigherClassFloodLeavesRefreshRepairAndBulkResponsesServed`, an expected failure.
