# A mirror that alternates between versions stalls a repeated address list

**Status:** open. **Found by** an independent tester of the clients, a model, on real processes.

**Trigger** A Java client with two other lookups per second asks for 300 addresses. In the repetition, its mirror answers each query at random with the newest version or one up to 2 s older. An honest mirror is idle.

**Got** The list returned after 101 s and 80 s (two runs), with 18,657 and 14,675 requests to that mirror and about 10 to the honest one. Other lookups waited up to 5 s. The control: 7.4 s, 148 requests. Released: 7.4 s, 89 requests. The script's limit of 40 s was added after these runs.

**Cause** LookupExecutor.java:55 gives each part a new executor, so `previous` is null and `checkProgress` never blames the node. Each of up to 400 restarts per round sends up to 32 queries.
