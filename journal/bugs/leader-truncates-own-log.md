# A new leader truncated its own committed entries

**Found by** an independent tester of consensus, a model.

**Symptom.** With peer calls delayed or lost, and none altered, a ready node of three lacked 7 to 10 acknowledged writes. When it led, the correct
nodes exited as diverged, and the documented repair replaced their data with its own.

**Cause.** Ratis checks an append under the server's lock, waits outside it for the election thread, and then writes without a second check.
The node could win an election and commit in between. Also, a node compared a seal's manifest only if it had that version, so a node
that was a version behind never noticed; and a node that did notice assumed that the leader was right.

**Fix.**

- `AtomicAppends` checks and writes under the server's lock, as a follower. In another role it first passes on the request as a heartbeat,
  which ends that role, and then checks again.
- `StateMachineAdapter.truncate` stops the node before a committed entry, or a leader's log, is truncated.
- `HistoryComparison` compares manifests with all members. A difference suspends sealing and the release of roots. Only a node that a majority contradicts exits.

**Rejected.** A separate lock that holds back votes and elections must know every path by which Ratis changes role; the server's own lock already covers them.
Holding that lock in every role deadlocks, because Ratis waits for the election thread, which needs it. Exiting when the leader is a version ahead would
still end the correct nodes if the leader has diverged.

**Cost.** A vote waits for an append's change of the in-memory log, though not for its flush. Each node sends each member two more small requests a second.

**Tests.** `AtomicAppendsTest` and `DivergenceTest`. The latter replaces `OriginStateMachineTest.nodeWhoseHistoryDiffersFromTheLeaderStops`, which required the exit
of a node that may be the correct one. A vote can no longer overtake an append, so the scenario `vote-during-append` no longer requires a winner
while it holds the append, and `UnguardedRatisTest` shows `TermRecheck` alone.

**A schedule that finds it.** The earlier schedules blocked whole links, so calls stayed in order. `ReorderedCallsTest` holds single calls among three
servers in one JVM, while it isolates the leader in each of 20 rounds per seed. On 0.5.0, one run each:

| Schedule | Seeds that failed |
|---|---|
| Held calls arrive at random when their receiver requests a vote | 0 of 40 |
| They arrive together, while a call of their receiver is held | 0 of 24 |
| The same after an attempted leadership transfer, whose call can be held too | 7 of 12: four lost acknowledged entries, one had differing nodes, two stopped making progress |

The reported trigger needs a late vote request that is rejected, which takes several elections in a fixed order. A late transfer starts an election at once,
and so opens the same race far more often. With the fix, the last schedule passed on 36 of 36 seeds.
