# After the roots had expired, each lookup opened hundreds of connections

**Found by** the project's simulator. All figures here are simulated, with 1,400 mirrors.

**Cause.** Each lookup after a failed one scanned at the full width, for the whole outage.

**Fix.** After one full pass without an acceptable answer, a lookup's first 10 s ask one mirror per round and pending lookup.

| Consecutive lookups with a deadline of 10 s | Connections |
|---|---|
| Before | 27, 591, 609, 677, then 492 to 914 each |
| After | 27, 591, 609, 271, then 31 to 36 each |

**What remains.** An outage and 1,399 liars look the same until the last mirror has been asked ([an earlier rule](../client-policy.md#expired-roots) guessed, and hid honest mirrors).
So the first pass of each process keeps its speed, and so does a lookup that waits for over 10 s: about 1,700 connections in 60 s, or up to 320 in a browser.

**Cost.** If only one mirror catches up after that pass, a client with such deadlines needs up to about 65 lookups to find it, instead of 3.

**Test.** `SingleSearchTest.consecutiveLookupsLimitTheirConnectionsAfterOnePassOverExpiredRoots`, and the expected failure `firstPassOverExpiredRootsLimitsItsConnections`.
