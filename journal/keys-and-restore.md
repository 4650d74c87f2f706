# Key rotation and restore

## Getting a new online key to every node

| Option | Problem |
|---|---|
| Install a key file on each host, then switch | A node that is down cannot apply the next seal when it returns. |
| Put the key in the log | It is then in every backup. |
| Put it in the log, encrypted with a secret that all nodes share | A stolen node directory also reveals later keys. |

We chose the third. Whoever has a node's directory has its Raft certificate as well, so that theft needs a new Raft group
anyway, which is what a restore creates.

The key epoch is replicated state, and a seal is signed as it is applied. A replay therefore signs an old seal with the old key
by construction. `OriginStateMachineTest` restarts at every position of a log with a rotation, and compares the signed bytes.

Time proofs switch keys with the released root, not with the log entry. In the 2 s between the two, a client could not have
verified them, since it adopts an epoch only together with a root.

## Version numbers after a restore

The plan was "the highest version that a mirror shows, plus a margin". But mirrors may all be unreachable or lying, and the
origin may have acknowledged versions that none received. Seal timestamps ascend strictly, so there is at most one version per
millisecond. A restore continues at the current Unix time in milliseconds plus a day, which is above every earlier number with no
help from anyone, also after repeated restores. It costs about 6 bytes per answer, and stays far below 2^53.

## Rolling forward

Using the mirrors' signed roots would lose the last 2 s: a takedown is acknowledged when it is signed, and its root is released
later. Restore therefore also reads each mirror's newest manifest, and takes the newest version. The test stops the origin between a takedown's manifest and its root.

A restore always starts a new key epoch. The backup has no usable key, and the new epoch fences an old origin that turns out to be
alive. It also voids all credentials, since the backup would bring revoked ones back.

With a stolen key, the newest signed version on a mirror may be the thief's. `--recovery` therefore rolls forward only
[on the operator's evidence](bugs/recovery-drops-writes-since-backup.md).

## How 0.4.0 undid takedowns

Each of these exited 0, and each is now a case of `RestoreTest`.

**Versions were ordered by number alone,** so a rotated-out key that signed on won. Ordering by epoch first is not enough, because the
fallback to a version that can be completed would still reach the old epoch. Other epochs are now no candidates at all, and the fallback itself
needs `--min-version`: a signed manifest means acknowledged writes, so giving it up is the operator's decision.

**A mirror that restarted over 300 s into the outage offered nothing,** since it published its saved root only while fresh. Lookups
check freshness themselves, so the condition could go. That alone did not help: the store is about two versions ahead of the saved root, and in the test
0.4.0 failed with "none of 1 sources supplied the directory". The mirror now also saves its last manifest. The first form
waited for 2 s of silence before an fsynced write, which SIGKILL could precede. It now overwrites the file in place with every version.

The chaos scenario `restore-after-expiry` then still failed, with the restarted mirror offering nothing. Our own test had restarted the lagging mirror too, which emptied its feed.
A lagging peer that kept running offered its old manifest, and a starting mirror followed any manifest, so it never published its saved version. It now ignores peers that are behind that.

A mirror that is down looks like the fifth of the fleet that is always down, so a restore cannot wait for it. One that runs but has no version is
waited for, and then fails the command. A liar can force that failure, which costs the operator one option.

**A drill locked clients out of production.** A restore now asks the origin URLs for their status, and samples the mirrors' newest version 5 s apart.
We rejected the age of the newest root as the test, because it depends on the operator's clock. One rise can be a mirror that starts, so it takes two.

## Transaction ids across a restore

We had assumed that voiding the credentials ends all retries. But the operator hands out new ones, and `write --id-prefix` is documented as safe
to repeat. A repeated put then brought back a review that a later takedown had removed.

| Option | Problem |
|---|---|
| Refuse unknown ids for 24 hours after a restore, unless the request declares them new | Stops every existing writer, in the middle of a disaster. |
| A new part of the feed, which mirrors keep for a day | A second replicated store, and 0.4.0 mirrors reject it. |
| Digests in the directory tree | Every mirror holds that tree whole: 340 MB at 300 edits/s. |
| The proposer adds a marker transaction to each log entry | Needs no new log format, but knows no outcome, and adds up to 26M records a day. |
| One record of digests per version in the data tree | Chosen. |

These figures are calculated. The journal costs 13 bytes per transaction, 3.9 KB/s beside an edit stream of 150 KB/s, and one changed bucket per
version; at 300 edits/s it levels off at 350 MB, 0.4% of the data. Mirrors of any release carry it, shard it and repair it. Its effect on burst throughput
is not measured. The price is that a data root no longer follows from the users' records alone: the history checker has to read the journal to recompute roots. The digests are not
keyed, since a key that is made after the last backup would be lost with the origin.

## New mirrors and the old signer

Invitations carried the first trust root, so that a mirror can relay the whole chain. Until it met a newer epoch, it followed whoever signed with the
first key. Carrying only the newest root would have worked with 0.4.0 mirrors, but they could then not lead an old client to the current key. So an invitation has the whole
chain, and `mirror join` of 0.4.0 rejects one from a network that has rotated.

## Mirrors that are down

A restore waited only for mirrors that answered "not ready". With the one current mirror down, it settled on a lagging mirror's version and key epoch, and exited 0.
No signature can say that a version was the last, and no quorum of mirrors is sure to hold it. So the command needs an offer from every listed
mirror, or the last version and epoch from the operator. The version alone is not enough: a rotated-out key can have signed a higher one.
Trusting the directory's `offline` status was rejected, because that status comes from the version in doubt. In a fleet with 10% offline, the flags are always needed.
