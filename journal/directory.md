# The directory: liveness and shard assignment

## Where decisions are made

Shard assignment is a heuristic over size estimates, and it will be tuned. Inside the state machine, any change to it would make
two releases sign different roots during a rolling upgrade. So the leader decides, and the log carries only the result. What
remains in the state machine is pinned by a test that compares a fixed log's manifest hash with a constant.

## Liveness

| Option | Requests/s at 1,400 mirrors, every 30 s | Detects |
|---|---|---|
| Heartbeats from mirrors | 47, inbound | A dead process. Not an expired certificate, a closed port or a lie. |
| The leader looks up a company | 47, outbound | Whatever a client would see |

We built the second only; the same request is the liveness check and the audit. A full page is at most about 30 KB, so this is
at most 11 Mbit/s into the leader, and ten times that at 14,000 mirrors (arithmetic). There is one vantage point, so a leader
that cannot reach a region marks it offline. That costs latency but not availability, since clients try offline mirrors last.

Delisting needs an answer that decodes and then fails verification. A 200 response that is no answer only counts as offline:
a reverse proxy's default page looks like that, and its volunteer should not need an operator to return.

A new mirror, and one with a changed URL, starts offline. Otherwise an invitation would be a way to point a region's browsers at
a third party for a minute.

## Shard assignment

Hashing the mirror id needs no state, but covers unevenly. With 175 one-shard mirrors in a region, a given shard has fewer than
3 copies with probability 0.1%; with 50 mirrors, 39% (binomial). It also cannot separate operators. The planner is greedy
instead: a mirror takes the shards that lower its region's deficit most, and a shard moves only if that lowers the deficit.

| Case in `ShardPlannerTest` | Result |
|---|---|
| 1,400 one-shard mirrors, 8 regions | 10 or 11 copies of every shard in every region |
| A random fifth of them leaves | 0 moves |
| Every holder of one shard leaves a region of 100 | 3 moves, the minimum |

The last case first took 5 moves: three mirrors of one operator filled the shard, and then two more moved for the sake of
distinct operators. Preferring a new operator gave 4, because one move left a deficit behind. Making the moves that have
neither fault first gave 3.

The planner does not rebalance above three copies. An uneven share of forwarding costs less than downloads of several
gigabytes, and new mirrors fill the rarest shards anyway.

## Assignment and audits, at `7a349fac`

A mirror enrols with `POST /v1/mirrors`: a statement of its id, URL, region, disk quota and uplink, signed with its own key,
and an invitation. Later statements need only the key and a higher `sequence`. A URL must use HTTPS and resolve only to
public addresses, unless the network sets `allow_private_addresses`. It must be valid for browsers, and no spelling of another node's URL.
The weight is the declared uplink in Mbit/s, at most 1,000.

**Shards.** Each shard counts at its own size. A mirror gets as many as fit in 60% of the usable quota that it last stated, all of them if they do, and gives one up when they pass
75%, or 85% less 16 MiB if that is more and no other mirror has any of them. It gets those that its region lacks most. The leader moves a shard between mirrors only while a region has fewer than 3
copies of one, or fewer than 3 operators. An offline mirror's copies count for another 30 minutes. A mirror that was listed in
`network.json` keeps its shards until it sends a statement. Between statements, a mirror gains shards only if twice as many fit, or all.
At most one mirror per audit interval loses its last shard, and only after five intervals, so that a split comes first.

**Audits.** Once per `audit_interval_millis` the leader looks up a random company on each mirror, and verifies the answer.

| Result | Status |
|---|---|
| A valid answer of the current key epoch, at most 60 s old | `online` |
| Three consecutive failures or older answers: 15 to 60 s with the default interval | `offline`, until an audit passes |
| `/v1/status` at that URL, or else the `Finchpost-Node` header of a lookup without a query, names another node | `offline`, until an audit passes |
| A new mirror or a changed URL | `offline`, until an audit passes |
| A bad signature or proof, or a tracking header | `delisted`, until an operator reinstates it |

An audit repeats a refused lookup within its 5 s, so a busy mirror passes, and one that only says "busy" fails as soon as a silent one.
An audit that fails on the leader itself does not count: at its monthly cap, without a socket or a resolver thread, or without its proxy.
Neither does an unresolved name while the leader's resolver also fails for a random name under `example.`, or a failed request while the leader
can no longer reach another origin node (a single node: its own URL) or any of 8 random online mirrors.
If the audits of half of the mirrors keep failing that way, the node transfers the leadership, at most once in 10 minutes.
So does a leader that reaches some mirrors but no other origin node, before it marks an unreachable mirror `offline`.

Every leader audits a mirror at the same point of the interval. After a failure, an online mirror's status reason is `failed audits: N, retry at TIME`.
A new leader continues from there, unless the retry is over 30 s overdue.
