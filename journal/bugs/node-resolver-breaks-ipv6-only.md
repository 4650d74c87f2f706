# The Node resolver failed on IPv6-only hosts and with search lists

**Found by** an independent tester of the client fixes, a model.

**Symptom.** A reachable mirror counted as unreachable: over IPv6 with a round trip of 325 ms, at its second IPv6 address, or under a search domain.

**Cause.** A socket allows only the last address more than 250 ms, and that was an IPv4 address without a route. The resolver also
discarded surplus IPv6 addresses, and `dns.Resolver` ignores the search list.

**Fix.** The resolver returns every address, [no slow attempt is cancelled](node-abandons-slow-address.md), and the resolver applies `search` and `ndots` of resolv.conf. Java uses the system's resolver, and was not affected.

**Cost.** One more file read per connection.

**Tests.** `host-resolver.test.ts`.
