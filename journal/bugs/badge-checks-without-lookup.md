# The badge showed "Checking" without a lookup

**Found by** an independent tester of the clients, a model.

**Symptom.** After an answer that expired soon after its lookup, the failure appeared only after 22 s.

**Cause.** The withdrawal left the next request at 15 to 22 s after the last one.

**Fix.** It is now due at the next tick, unless the last request failed.

**Cost.** Up to two more requests to the worker per expiry.

**Tests.** `answer-controller.test.ts`, "a failure is shown within 10 s after an answer has expired soon after its lookup".
