# A lower quota made the origin scan its store inside the enrolment request

- **Found by** an independent tester of the origin, a model. It is a regression of [this fix](overwrites-remove-assigned-shards.md).
- **Symptom.** With 2.5 million records, `mirror join` timed out three times. A one-core origin node answered no status request for 34 s.
- **Cause.** `EnrolmentEndpoint` measured all shards before it removed one, on a virtual thread that never yielded its carrier.
- **Fix.** A node without measurements records the statement and leaves the shards as they are. The rebalancer measures them and removes the excess.
- **Cost.** The assignment exceeds the quota until the mirror is online and the leader has scanned. The mirror enforces its quota itself.
- **Test.** `ShardSizeTest.lowerQuotaIsAcceptedWithoutAScanAndAppliedByTheRebalancer`.
