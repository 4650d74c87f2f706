# One exhausted lookup failed concurrent ones

**Found by** a model's review of the code, as a lead. We reproduced it in the simulator only.

**Symptom.** Every node refused one query. A concurrent lookup failed with it, without having asked the mirror that would have answered its own query.

**Cause.** The policy kept one time of exhaustion for the whole client, although a refusal can depend on the query, as for a shard without a holder.

**Fix.** Lookups share final failures by node, and only timeouts, failed connections and unacceptable answers. Each needs its own refusals.

**Cost.** If every mirror refuses every query, concurrent lookups without a deadline scan one after another before they fail.

**Test.** `SingleSearchTest.exhaustedLookupDoesNotFailAConcurrentOneWithAnotherQuery`.
