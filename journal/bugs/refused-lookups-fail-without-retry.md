# Refused lookups failed without asking a recovered node again

**Found by** an independent tester of the clients, a model.

**Symptom.** Of 3,000 lookups that a mirror had refused, up to all failed after 60 s, although that mirror had been serving for 12 s or more.

**Cause.** Beside 3,000 refused searches, [each timer lasts up to 30 s](stuck-searches-block-other-lookups.md). When one fired after the retry duration, the policy took the old refusal as final.

**Fix.** In both clients, a refused lookup that has had a timer over 4 s late makes a final round before it fails. It asks an origin node and up to 8 of the refusing mirrors,
beginning with those that have answered other lookups. Forgetting the refusals instead was rejected, because the new attempts would wait for the retry budget.

**Cost.** Up to 9 more requests per such lookup, and a failure up to 20 s later if a node is silent. Of more than 8 refusing mirrors, the round can miss the one that has recovered.

**Tests.** `SingleSearchTest.lookupWithDelayedTimersRetriesOnceBeforeItFails`; `client.test.ts`, "a refused lookup whose timer is delayed".
