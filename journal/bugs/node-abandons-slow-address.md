# Node abandoned a slow address, and a search domain's timeout ended the resolution

**Found by** an independent tester of the client fixes, a model.

**Symptom.** A reachable node failed with two refusing AAAA records and a slow A record, or with `ndots:5` and a silent search domain.

**Cause.** Node's `autoSelectFamily` cancels every attempt but the last after 250 ms. The resolver tried the search list in sequence, and stopped at a timeout.

**Fix.** The next address starts after 250 ms, while earlier attempts continue. The search list continues after a timeout. This replaces the filter for addresses without a route.

**Cost.** At most 8 addresses per family are tried.

**Tests.** `host-resolver.test.ts`, "connects despite refusing AAAA records" and "despite a timeout".
