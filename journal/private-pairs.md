# The pairs of a private search

**Problem.** Two promises meet here: no mirror sees both the address and the query, and one honest pair suffices. [Hedges broke the first](bugs/k27-hedge-makes-gateway-the-relay.md), and
[giving up per relay broke the second](bugs/private-dead-gateways.md).

**They cannot both hold without exception.** Let A and B be the only working mirrors. A client cannot tell them from the others before it has used them, and a failed pair does not show which member failed.
So it may use both as relays of dead gateways, or both as gateways of lying relays. With permanent roles, the pair is then forbidden. A new client's race of two does that at once in one case of six with four mirrors.

| Option | Outcome |
|---|---|
| Permanent roles per search | Fails such a lookup. The user's next lookup would draw new roles anyway, so it hides nothing for longer. Not built |
| Roles for all searches of a client | Concurrent searches would keep each other's roles alive for ever. Not built |
| Roles that expire 5 s after their last attempt | Built first. Any slow search changed roles, although other pairs were left |
| **Roles that expire only when the search is stuck** | Chosen |

**The rule.** An attempt without a permitted pair is deferred: nothing is sent, and the policy records nothing about the node but a delay of one round. A relay repeats a failed pair until the search has had [three failures](bugs/paused-gateway-stalls-small-network.md), or the relay has been silent twice.
After that it pauses if an untried pair is waiting for a role. A role ends when it has been unused for 5 s, the search has started no new pair for 5 s, [no available relay has an untried, permitted gateway](bugs/backoff-changes-private-roles.md), and the policy returns to a relay that was deferred before.

A first version stopped counting a relay as waiting when its attempt began. Another relay of the same round then renewed its roles every time, and a test failed after 60 s.

**What remains.** After such a pause a mirror can see the other half, and match the two by time, as it can across two lookups. In a network of two mirrors, a gateway can bring that about by refusing three times.
Time proofs, directory reads and preflights follow the policy's choice of relay and take no role. Each query of a lookup is a search of its own. A gateway knows only its own relay, so it may ask another attempt's relay as a holder.

**Cost.** At least 5 s when the working pair must change roles. That is likely only in a network of a few mirrors with one of them down. The effect on a fleet's latency is not measured.
