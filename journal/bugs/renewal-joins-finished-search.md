# A renewal joined a time search that already had its proof

**Found by** `FreshnessTest`, once, at a load average above 200.

**Symptom.** The Java client sent no time request for a renewal that was due. It would have retried after 60 s, and no answer was wrong.

**Cause.** An attempt recorded the proof, but the search's own thread deregistered it later. A renewal in between joined that search. That needs a clock jump within milliseconds of a proof.

**Fix.** Recording the proof deregisters its search, under the same lock. With a temporary delay of 1 s in the search's thread, the test failed before the fix and passed after it. No permanent test forces this order.
