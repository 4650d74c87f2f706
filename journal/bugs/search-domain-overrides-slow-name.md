# A search domain's wildcard overrode a slow name in Node

**Found by** an independent tester of the client fixes, a model.

**Symptom.** A mirror whose name resolved in 1.2 s was unreachable. No release had the bug.

**Cause.** The resolver queried the next name of the search list after 1 s, and took the first answer.

**Fix.** It queries the names one after the other.

**Cost.** A search domain that times out delays the next name by that timeout, which can outlast a request.

**Tests.** `host-resolver.test.ts`, "a slow answer has precedence over a search domain's wildcard".
