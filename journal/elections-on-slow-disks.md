# Elections that wait for slow disks

**Problem.** Two known issues had one cause, fixed timers around fsyncs. A round of votes needs three fsyncs, but Ratis ends it after
0.5 to 1 s, and the [backoff](bugs/slow-disk-prevents-election.md) began only after two wasted terms. And a vote counted for 3 s, so that
over 1.5 s per fsync no election could ever succeed. A third fault was in Ratis's transfer of leadership, which keeps to a follower that has
just stopped (24 of 60 trials timed out), and never accepts a proposal again if it fails at its start (RATIS-2834).

**Options for the vote's lifetime.** The [vote gate](vote-gate.md) needs every counted vote to be younger than its own wait.

| Option | Verdict |
|---|---|
| A replicated setting | Not built. It lengthens the gate's wait, needs an operator, and cannot be changed while no leader exists, which is when it is needed |
| A lifetime that grows with the term | Not built. A node that lost its disk does not know the term, and so not how long to wait |
| Ask again once a majority has stored its votes | Chosen. The repeat needs no disk, so the rule and its 3 s stay as they are, also beside nodes of 0.6.0. Those refuse a repeat, in an election that had already expired |

**Options for the timers.** Scaling them by the measured fsync time needs that figure from every peer, before any election has measured it.
Instead a candidate waits for each voter as long as it answers pings, within a round of 4 s that grows to 32 s. A silent voter costs 1.25 s, about
as before. That alone failed: idle voters timed out and began the next term. So a node refuses pre-votes while it requests or stores a vote. The
other nodes of an unfinished election are no majority.

**Transfer.** `LeadershipTransfer` replaces Ratis's in about 50 lines, instead of guarding it. It takes any follower that has the whole log and has replied
since the transfer began. Proposals meanwhile are refused, where they used to end as unknown.

**Results.** Three origin processes on loopback, with every `fsync` and `fdatasync` delayed through `LD_PRELOAD`. One run each, on a busy machine.
The time runs from the signal to the first acknowledgement by the successor.

| Delay per fsync, signal to the leader | A write before it | 0.6.0 | Now |
|---|---|---|---|
| 600 ms, SIGTERM | 2 s | 17.4 s, 5 terms | 8.9 s, 1 term |
| 2 s, SIGKILL | 6 to 8 s | No leader in 120 s, 19 terms | 35.0 s, 2 terms |

What remains is the disks' time: the last seal, four fsyncs of the election, the new term's log segment, and the write itself.

**A wrong first version.** The transfer returned as soon as the node was no leader and knew one. Ratis changes the role before it clears the
leader's id, so that leader could be the node itself.

**Cost.** After a split vote, a voter that answers pings but whose disk has stalled delays the next term by 4 s instead of at most 1.

**Tests.** `ElectionBackoffTest`, `LeadershipTransferTest` and `VotesAcrossMembershipsTest`. The expected failure for the transfer compared a time with 2 s;
its successor requires that the first election wins.
