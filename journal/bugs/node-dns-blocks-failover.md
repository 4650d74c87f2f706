# In Node, host names that timed out kept the client from every working node

**Found by** an independent tester of the clients, a model.

**Symptom.** With one region's name servers offline, a lookup had no result after 120 s.

**Cause.** `dns.lookup` runs two calls at a time, and none can be cancelled.

**Fix.** Names come from the hosts file, then from `dns.Resolver`, whose queries are concurrent and end with their session. Only local
names, and those that DNS denies, reach the system's resolver, one at a time. The private-address check covers every source.

**Cost.** A public name that both DNS and another source of the system know, other than the hosts file, gets the address from DNS.

**Tests.** `host-resolver.test.ts`.
