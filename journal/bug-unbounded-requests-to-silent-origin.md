# Refused searches send unbounded requests to a silent origin (open)

**Found by** a developer of the clients, a model, with in-memory nodes only.

**Symptom.** 200 refused lookups have 200 pending requests to a silent origin. Beside 200 such lookups a second, on overloaded cores,
6 of 90 other lookups missed a 10 s deadline; that these requests caused it is not established.

**Cause.** A request to a node that is not known to respond holds no permit. The Java client has the same rule.

**Fix.** None. Retaining the permit would [block other lookups](bug-stuck-searches-block-other-lookups.md). A limit per origin node in the policy is untried.

**Test.** `client.test.ts`, "refused searches have at most 64 pending requests" (expected failure).
