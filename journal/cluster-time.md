# Cluster time

## Problem

Clients trust the origin's time twice: a root's timestamp says when the data was current, and a time proof says what time it
is. A leader 10 minutes slow signs roots that are already stale. One that is 10 minutes fast is worse: timestamps never
decrease, so every later root is future-dated, and its own roots stay acceptable for 15 minutes. A new client also waits for a
time proof before it shows anything, so the proof is on the path that sets the network's p99.

## Options

The round trips are arithmetic for 150 ms between regions. Only the last option was built.

| Option | Added wait per proof | One wrong clock |
|---|---|---|
| The leader's clock | 150 ms from a follower | moves time |
| Ask a majority for each batch of nonces | 150 ms | outvoted |
| The last seal's timestamp plus local elapsed time | 0 | moves time if it is the leader's; and runs slow by the commit delay, which is the unsafe direction |
| Sample all clocks in the background, and extrapolate | 0 | outvoted |

Sampling costs two small calls a second per pair of nodes. They use the Raft connections: on the public port, a flood of
lookups could have delayed the samples and so stopped signing.

## What a plain median gets wrong

- **Two of three.** With one node down, a majority is two clocks, and their mean follows a wrong one half-way. Refusing to sign
  would turn one dead node and one bad clock into a read outage. Each node therefore keeps its last median running on the
  monotonic clock, and picks the nearer sample. It also reports that value, for a peer that has just restarted.
- **"Never backward" as a maximum.** If a majority jumps a year ahead and back, `max(previous, median)` stops time for a year,
  and during that year no root expires. Time instead runs at no less than 99% of real time, which stretches the 300 s window to
  303 s.
- **Suspension.** The monotonic clock stops while a machine is suspended, so on resuming, old samples look recent and the node
  would sign an old time for a new nonce. A sample counts only if the wall clock agrees about its age.

`ClusterClockTest` has each case. `OriginFaultTest` forces a node that is 10 minutes fast to lead a group with one node down.

## Hold-over

Up to 0.4.0 a node stopped signing time 3 s after it lost the majority, by analogy with versions. The analogy was wrong. A minority that
re-signed data could freeze it, but a time proof vouches for no data, and is safe whenever it is not too early. Refusing pushed every new
client onto its own clock, exactly when roots were ageing. A node now signs for 10 more minutes from its last cluster time, by the faster of
its two clocks plus 500 ppm: at most 0.3 s of drift. With two of three nodes killed, new clients of both releases still got proofs, the
TypeScript client in 73 to 123 ms on loopback.

It does not hold over across a restart, where only the wall clock could measure the gap. A virtual machine whose two clocks were both paused
goes unnoticed until its wall clock is stepped.

## Relaying through the feed

A mirror that cannot reach the origin still gets roots from its upstreams, so it can get proofs that way too. The feed has cycles, and
nonces are batched, so a request cannot carry a hop count without splitting the batches by it. Instead a mirror has one route at a time, and
takes a new upstream only from a proof that arrived while it had none and refused all requests. That refusal is also the immediate "no signer".
Failing over within a request was rejected without being built: two mirrors that lose the origin together would pass it back and forth.

## The rules, at `7a349fac`

Every node asks all members for their wall clock twice a second, over the Raft connections. Cluster time is the median of a
majority's samples of the last 3 s, extrapolated on the node's monotonic clock. Any node therefore signs a time proof without
a round trip. It has no cluster time 3 s after it loses the majority, and then holds over for time proofs alone.

- One wrong clock cannot move cluster time, by its offset or by its rate, on the leader or elsewhere.
- If only two of three nodes are up and their clocks differ by over 2 s, one counts only if the other has stepped away from the
  last median, or already disagreed with it. Otherwise, or if each node blames the other, no version or time proof is signed until they agree or the third node returns. The same holds for the middle two of four clocks.
- Cluster time never decreases. If a majority's clocks step back, it runs at 99% of real time until they meet it.
