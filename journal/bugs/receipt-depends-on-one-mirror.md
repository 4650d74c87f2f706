# After a key rotation, one mirror can fail every receipt

**Status:** open. **Found by** an independent tester of the clients, a model, on real processes.

**Trigger** The client.json predates a rotation. The preferred mirror answers lookups, but gives 503 for `/v1/trust`. An honest mirror and the origin are reachable.

**Got** `lookup --receipt` exits 1 with only "HTTP 503": 7 of 8 in two runs. The mirror gets no penalty, so the next run asks it again. Control: 0 of 4.

**Cause** client/src/main/java/com/finchpost/client/FinchpostClient.java:227 calls `LogProofFetcher.fetchTrustRoots` (line 84) once, at `servedBy` alone, outside the search. By reading, a single 429 or lost connection also fails it, and `awaitProof` never asks the origin or a mirror from the directory, unless that is the source.
