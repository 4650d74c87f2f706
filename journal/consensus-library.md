# Consensus library: Ratis behind our own transport

## Problem

An acknowledged write must survive any single failure, and we did not want to write Raft. Of the Java candidates, SOFAJRaft
expects an older RocksDB than the store uses, and MicroRaft's core has neither storage nor transport. Neither was run.
Ratis 3.3.1 is complete, but early trials lost acknowledged writes with it, so the question became where to put guards.

## Options

**Ratis's gRPC module with a server interceptor.** This was the plan. Reading the sources showed three gaps, so it was not
built. An interceptor sees incoming calls only, while a candidate must be stopped, and a leader's marker updated, on outgoing
ones. The stock appenders never lower a match index, so repairing a follower takes a leadership transfer. And an empty node
needs the peer port before Ratis can start.

**Ratis's transport extension point (chosen).** `RatisTransport` sends Ratis's own protobuf messages through unary gRPC calls.
Every guard is then a small decorator, which a test can leave out to show the loss (`UnguardedRatisTest`). The price is
`FollowerReplicator`, a sending loop of our own. It had one batch in flight per follower until
[lossy links](wide-area-replication.md) required pipelining. Current figures are in docs/performance/consensus.md.

Ratis's snapshot installation is not used. Stopping Ratis, replacing the state and starting again leaves one recovery path,
for crashes and checkpoints alike.

## Found on the way

- **A resent entry is acknowledged before it is flushed.** Ratis finds it in its cache and replies. Reproduced with a stalled
  log writer. From the source, the first entries after a truncation have the same problem; the same guard covers them.
- **`NotLeaderException` does not mean "not appended".** A resigning leader gives it to pending entries too. Only checks made
  before submission produce a refusal.
- **Turning append composition off does not close the vote/append race.** Holding the log's read lock reproduces it on demand.
- **Elections lock the wrong object.** `LeaderElection` synchronises on a wrapper of the server. Our first health check compared
  the stored and the current term under the server's lock, and stopped a healthy node during an election. We had assumed
  that the lock covered every term change. The check now waits 10 s. Two consequences, from reading only: a stale write of
  the term file looks like an old disk, which the gate covers; and a stalled election thread could promote a node in a later
  term, so the transport counts votes itself. That guard has no reproduction.
- **Ratis's snapshot trigger counts entries since the start of the process.** 100,000 entries of 2 MiB are 200 GB, and a node that
  restarts daily never compacts. `LogRetention` replaced it.

## Failover

A Ratis follower sleeps a whole timeout before it checks, so detection takes up to twice the maximum. The planned 1 to 2 s
cannot meet a 3 s target; we use 0.5 to 1 s, with pre-votes and 100 ms heartbeats that do not queue behind batches.

| Version (3 nodes, busy machine) | Round trip | Failovers | Longest pause |
|---|---|---|---|
| First | 0 ms | 20 | 11.1 s |
| First | 150 ms | 20 | 3.7 s (median 1.9 s) |
| With pings between members and `PreVoteTieBreaker` | 0 ms | 180 | 11.9 s |
| Also refusing without a ready connection, and closing silent ones | 0 ms | 180 | 2.3 s |
| The same | 150 ms | 20 | 2.5 s (median 1.7 s) |

We guessed that the 11 s came from split votes or a stalled disk. Both were wrong: the election took under 2 s, and a forwarded append
then waited for its whole timeout on a connection whose handshake an earlier partition had dropped. The same run showed a
resigning leader blocked for 5 s, waiting under its lock for replicator threads that needed it. Pings and the tie-breaker went in
together and were not timed separately; 20 samples do not establish their gain.

## Evidence

`RandomFaultTest` with `-Dfinchpost.faultRounds=12` ran 84 faults each on 3 and on 5 nodes under writes: old and empty disks with
and without markers, isolation, and restarts of the whole group. All 8,451 acknowledged entries kept their index, and none of
151,584 refused ones appeared. Nodes there stop in an orderly way inside one JVM, so it says nothing about the fsyncs.

## A replacement node that exited

In one run of the test that replaces the leader, the new node exited 0.2 s after the old one. Ratis admits a joining node
on a heartbeat reply, the two remaining members commit the change, and the leader stops. If the membership entry has not
reached the new node by then, its election timer finds it outside its own membership, and Ratis closes it. That sequence is
inferred from the timestamps. A first reproduction, which stalled the change with a second, absent member, failed: the timer
starts only on admission. Sending the node one ordinary heartbeat gives the same exit. A node that has not been a member since
its start now reloads its log instead.
