# The start-up vote gate

## Problem

Raft assumes that a node remembers its votes and acknowledgements. Restore one of three nodes from a backup, stop the other
holder of an entry, and the remaining two elect a leader without it. `UnguardedRatisTest.oldDiskLosesAnAcknowledgedEntry`
does exactly that. Nothing on the disk reveals its age.

## Options

| Option | Verdict |
|---|---|
| A new member id for every new disk | Covers empty disks only: an old copy brings its old id. |
| Start as a non-voting member | Ratis prefers the stored membership, and a group that restarts as a whole would have no voter. |
| Survey the peers at every start | Safe, but with one of three dead, restarting another halts writes. |
| A marker outside the disk, and a survey without one | Chosen. An empty disk is the oldest possible copy, so one mechanism serves both. |

The rules are in docs/design/consensus.md. What this entry calls the floor and the survey are now `Watermark` and `ReportQuorum`.

## What the first design got wrong

**Three reports of five are not enough by themselves.** The quorums intersect, but the majority need not exist yet. C leads, B
acknowledges an entry and loses its disk. B surveys A, D and E, none of which has the entry. Then E receives it and C commits with
C, B and E, while A is elected by A, B and D. Votes fail the same way, which spin shows as two leaders in one term
(`WITHOUT_EXPIRY`). We considered three repairs:

- Requiring all four reports makes five nodes as fragile as three.
- Having the reporters fence off the absent peer needs no clock, but needs durable state that an old disk loses as well.
- Letting replies expire after 3 s, with an incomplete survey starting no sooner than 6 s after the restart. Heartbeats renew
  acknowledgements, so it costs no message. Chosen, at the price of a weak assumption about clock rates.

**The marker is a floor, not a proof.** The plan was to compare it with the disk and survey on a mismatch. But equal terms do not
show that the vote in that term survived, and a marker that is ahead already says all that a survey would.

**A boot id does not make a marker trustworthy.** A runtime directory on the data disk is restored along with it, with no
reboot. Hence tmpfs only.

**A leader must not record an entry when it sends it.** A crash before any flush would leave a floor that no log reaches. It records
on a follower's acknowledgement, which precedes every commit.

**Empty peers must not count, with two exceptions.** In a new cluster they have lost nothing. And once one has a floor it must
count, or a reboot of three nodes with one empty disk would wait forever.

## Model checking

In `vote_gate.pml`, one node restarts any number of times; each leader appends one entry.
It checks safety only.

| Configuration | Result | States |
|---|---|---|
| 3 nodes, 3 terms | safe | 3,813,564 |
| 5 nodes, 1 term | safe | 783,395 |
| 5 nodes, 2 terms, restoring only an empty disk, reports in id order (`check vote_gate 5 2 REDUCED`, not in the default run) | safe | 11,905,754 |
| 5 nodes, 2 terms, unrestricted | stopped after 100 s | |
| No gate | committed entry lost | |
| Without any one of: vote term, vote position, own candidacy, append term, last report, leader's marker, expiry | violation | |

## Several damaged disks

Release 0.4.0 lost a write on five nodes. D and E were down while A, B and C acknowledged it. All rebooted: A with an old disk, B with an
empty one, C late. B took its watermark from A, D and E, and then counted as a report for A. We had believed that only two *old*
disks could do this, and had listed that as a limit. The model could not show it, because only node 0 ever restarted.

| Option | Verdict |
|---|---|
| Count a refilled node only once it has caught up | Closes this case and leaves two old disks open. |
| Always require all four reports | Safe, but one dead node and one reboot would need an operator. |
| Count only peers with a watermark, unless every member has reported | Chosen. |

The wait cannot be shorter. With one node absent, two rebooted nodes cannot tell their state from that in which both lost an entry that only
the absent node still has. The cost: after a reboot of all five, and in a new network, the fifth node must come up or an operator must
override. "All reports" is sound only if the last copy cannot move between two reports, so a round now has one deadline of 2 s.

The first model of this kept a disk term beside each watermark and tried every subset of voters: 713,250 states and 39 s for 3 nodes, and no
result for 5. A higher term only restricts a node, and it can raise its term by voting, so one term per node suffices. With that, and with the
nodes sorted after each step:

| `damaged_disks.pml`, busy machine | Result | States | Time |
|---|---|---|---|
| 3 nodes, 3 terms | safe | 79,333 | |
| 5 nodes, 2 terms | safe | 345,329 | 10 s |
| 5 nodes, 3 terms (not in the default run) | safe | 17,351,293 | 18 min |
| The rule of 0.4.0, 5 nodes, one old and one empty disk | committed entry lost | 264,161 | 9 s |
| Proceeding without one report, 3 nodes | violation | 65 | |

Both models run side by side in 41 s. `OldDiskTest` has the case with an empty and with a second old disk; both elect a leader on 0.4.0.

## A leader that pauses

Ratis reads `leaderStepDownWaitTime` twice: as the wait before a resigned leader stands again, and as the process pause after which
a leader resigns. We set it to 1 s for the first meaning, and suspected needless elections from the second. We stopped the leader, all three nodes, or
the leader with one follower down, for 1.2 s and for 3 s. Each of the 15 pauses cost one election, and a write was acknowledged 0.2 to 2.1 s
after the pause. But in 14 of them the leader also logged that it had had no reply for the maximum election timeout, which is 1 s too and deposes it by itself.
Separating the two meanings would need a patched Ratis and save almost nothing, so the setting stays.

## Left open

A floor from a survey can name an entry that the leader has not flushed. If both followers of three survey at that moment and the
leader then loses power, nobody reaches the floor and an operator must override. Surveying again would fix it, but would also lower
the floor after a second disk is lost, when waiting is right. [Reports now wait for the flush](bugs/unreachable-watermark.md).
