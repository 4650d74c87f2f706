# A second Finchpost-Guards line was ignored

**Found by** an independent tester of edits, a model. With one line per guard, a put undid a takedown.

**Cause.** The server gave handlers only a header's first line.

**Fix.** It joins repeated lines with commas, for every header and in all three HTTP versions.

**Cost.** A short list per header that a handler reads; not measured. A request with two `Authorization` lines is now refused.

**Test.** `WriteApiTest.repeatedGuardHeadersAllApply`.
