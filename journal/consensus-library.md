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

## The guards against Ratis's hazards, and checkpoints, at `7a349fac`

| Result of `append` | Meaning |
|---|---|
| the state machine's reply | A majority has fsynced the entry. |
| `AppendException.Refused` | The entry is in no log. A node without a reachable leader or majority refuses at once. |
| `AppendException.OutcomeUnknown` | The entry is applied once or never. Reported within 10 s, plus a follower's upload to the leader and any staging. |

An entry has at most 16 MiB. An idle follower notices a lost leader within 0.5 to 2 s.

`transferLeadership` refuses appends until a follower that has the whole log, and has replied since, starts an election. That election
passes the same gate and guards as any other. After 2 s without such a follower, the leader carries on.

| Hazard in Ratis 3.3.1 | Guard |
|---|---|
| An append is written after a vote, an election or a commit has overtaken its checks (includes RATIS-2644) | `AtomicAppends` checks and writes under the server's lock; `TermRecheck` compares the term again after the flush |
| A late copy of stored entries hides a later membership change | `AtomicAppends` treats it as a heartbeat |
| Nothing prevents the truncation of a committed entry, or of a leader's log | `StateMachineAdapter` stops the node before a file changes |
| A term that could not be stored is used anyway (RATIS-2645) | `DurableReplies` refuses; fatal after 10 s |
| An entry is acknowledged before its flush (resent entries; RATIS-2906) | `DurableReplies` waits for the flush index; the log starts at index 1 |
| Snapshot installation drops queued writes (RATIS-2902) | Checkpoints are installed while Ratis is stopped |
| Reads overtake asynchronous applies (RATIS-2872) | Entries are applied synchronously; Ratis's reads are unused |
| Directories and truncations are not fsynced | `DirectorySync`; all files are fsynced at start-up |
| A torn or damaged segment aborts start-up | `LogRecovery` keeps the intact run, and the gate treats the rest as an old disk |
| A failed write replaces the term or membership file with a partial one | `MetadataFiles`: at its next start the node skips 1,000,000 terms, or takes the membership from its log |
| A follower whose log went backward is never repaired | `FollowerReplicator` lowers its match index |
| An election ends after at most 1 s, but a round of votes needs three fsyncs | A candidate waits 4 s for voters that answer pings, and `ElectionBackoff` lengthens that to at most 32 s while terms commit nothing; it sets two private fields of Ratis. Meanwhile `PreVoteFilter` keeps other nodes from starting a term |
| A transfer of leadership that fails at once blocks all appends (RATIS-2834) | `LeadershipTransfer` replaces Ratis's |
| Closing the log can deadlock (RATIS-2719) | A close that takes over 30 s is fatal |
| Elections run outside the server's lock | `RatisTransport` counts a new leader's votes again |
| A failed log or closed server leaves the process running | `StateMachine.handleFatalError` |
| A joining node that loses its leader before it has the membership entry closes its server | `NodeLifecycle` starts the server again |
| Nothing commits beyond the leader's own flush, and its heartbeats need no disk | `PeerMonitor` suspends the appends of a leader whose flushed or applied index has stood still for 10 s behind a majority, which then elects another. So it does after 10 s in which its entries took over 3 s to flush, and under 1.5 s on a majority that one of its members reaches |
| Heartbeats keep a leader whose link drops large packets | After an upload has stalled for 3 s, the leader's `PeerMonitor` pads its pings to 10 kB until one succeeds. They share the heartbeats' connection, and block it on such a link |
| A candidate outside the voter's membership gets no vote | `VotesAcrossMemberships` lets a node without a leader vote for it, under the gate's rules |
| Every appended entry stays on the heap until it is applied | `ApplyBackpressure` takes no entries while committed ones of over 64 MiB, or a sixteenth of the heap, are unapplied |
| A compaction deletes a segment that is about to be read | `FollowerReplicator` offers a checkpoint instead |
| A 60 s pause closes the server | The threshold is raised to a year |

`ReorderedCallsTest` delays, reorders and loses single calls at random, pipelined appends included. `-Dreordering.firstSeed` and `-Dreordering.seedCount` select other schedules.

After `retainedEntryCount` entries (default 100,000) or 10 KB times that count (1 GB), after an hour, and once after each start, the node
makes the state durable and deletes all but that much of the log. It also deletes every segment that was closed over 24 hours earlier.
A segment closes at 8 MiB at most. The origin appends at least one entry a second, which fills it within 70 hours, so an entry's bytes leave
the log within 4 days with any settings. Entries that the archive lacks are kept up to four times the count and size, but to no greater age. Dead peers do not delay this. A peer that copies a checkpoint does, until it has
caught up or has read nothing for 5 minutes.

A checkpoint is copied in chunks over the connection pool, and resumes after an outage of up to 5 minutes. It starts over after a
restart of either node, or from another reachable peer once the outage has lasted 10 s and longer than the copy so far.
It is fsynced before installation, so the disk needs space for the old and the new state.

The receiver reads the whole copy before it gives up its own state: every table checksum, and every record's hash up to the signed
root. It rejects a damaged copy, tries another peer, and asks that source again after a minute at the earliest. The source then
verifies its own store. A node that knows its store is damaged offers neither checkpoints nor backups, reports that it is not ready, and
transfers its leadership.

| Change | Procedure |
|---|---|
| New disk, same address | Start the node with the same id and an empty directory. |
| New address | Change `members` in every node's config and restart them one at a time. |
| New id | Start the new node with the new `members`, wait until it has its checkpoint, call `changeMembers`, and stop the old node. |

One change cannot replace a majority of the members. A member that was absent learns the new node's address from its pings.

## Measurements of release 0.4.0 and earlier

```
mvn -pl consensus -am test -Dtest=LogMeasurement -Dsurefire.failIfNoSpecifiedTests=false
grep RESULT consensus/target/surefire-reports/*LogMeasurement-output.txt
```

All nodes run in one JVM on one disk, without TLS, with a delaying proxy on each link and an in-memory state machine.
The machine is a 32-core AMD EPYC that was busy with other work (load average 30 to 55).

**Leader loss.** The leader's links go silent, 20 times per row. The pause lasts until an append at a follower is acknowledged.

| Nodes | Round trip | Median pause | Longest pause | Median append at the leader |
|---|---|---|---|---|
| 3 | 0 ms | 1.2 s | 1.5 s | 15 ms |
| 3 | 150 ms | 1.7 s | 2.5 s | 162 ms |
| 5 | 150 ms | 1.7 s | 2.2 s | 159 ms |

**Throughput.** Three nodes on six cores, and 64 writers of 1.3 KB entries with no batching by the caller: 5,184 and 6,202 entries/s in two runs,
each after 6 s of warm-up.

**SIGTERM on the leader.** Three `finchpost origin run` processes on loopback received 20 single writes a second, each retried on
the next node after 30 ms. In six stops per release, alternately on a busy machine, the slowest write took 1.08 to 1.23 s with
leadership transfer, and 1.74 to 2.17 s without it (0.1.0). Any write waits up to 1 s for its version.

**Refill.** An empty node copied and fsynced a 2 GiB checkpoint (a sparse file at the source) and caught up in 15.5 s, in one
run on six cores. At that rate 80 GB would take about 10 minutes; that size has not been run.
