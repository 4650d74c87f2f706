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
