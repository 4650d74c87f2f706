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

The rules are in docs/consensus.md.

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

`consensus/model/check` takes 34 s on a busy machine. One node restarts any number of times; each leader appends one entry.
It checks safety only.

| Configuration | Result | States |
|---|---|---|
| 3 nodes, 3 terms | safe | 3,813,564 |
| 5 nodes, 1 term | safe | 783,395 |
| 5 nodes, 2 terms, restoring only an empty disk, reports in id order (`check 5 2 REDUCED`, not in the default run) | safe | 11,905,754 |
| 5 nodes, 2 terms, unrestricted | stopped after 100 s | |
| No gate | committed entry lost | |
| Without any one of: vote term, vote position, own candidacy, append term, last report, leader's marker, expiry | violation | |

## Left open

A floor from a survey can name an entry that the leader has not flushed. If both followers of three survey at that moment and the
leader then loses power, nobody reaches the floor and an operator must override. Surveying again would fix it, but would also lower
the floor after a second disk is lost, when waiting is right.
