# Restoring from the archive

## Problem

A restore rolled a backup forward from mirrors, which needs every shard at one version. With two half mirrors, pausing one for 40 s
left no complete version after the backup, and the restore undid a takedown. Mirrors also lack the audit trail and company names. The code had
three modes and six overrides in one retry loop, and two of the methods that composed its advice overwrote the working copy.

## Decisions

**The archive is a better backup, and nothing else changes.** Its replay yields a store at a signed version. The later of that and `--backup` then
takes the existing path. The alternative was one log spliced from the archive and a survivor. That needs proof that the two continue each other: a deposed
leader has other entries at the same indexes. Comparing whole versions needs none.

**Evidence, plan, effects.** Every refusal is in `RestorePlanner`, which does no I/O. Finding an older complete version and replaying a survivor's
log are experiments, so they run on RocksDB checkpoints, which are hard links. All 44 earlier restore tests passed unchanged.

**The replay has no key.** The first assumption was that the archive must hold the cluster secret, since each version is signed. But a manifest's hash
covers only its text, so a temporary key reproduces the same chain. The archive can therefore sign nothing, and a survivor's replay no longer needs its secret.

**Seals check the replay.** Each has its proposer's manifest hash. Failing at the first mismatch would let one diverged leader, which a live cluster
outvotes, block every restore until the next base. A later matching seal confirms all earlier versions, so only a mismatch that stands is an error.

**Unsealed entries.** Their transactions are dropped, so that the store equals a signed version. Their commands still count: a client can know a rotation that no archived seal
follows, and would reject a second trust root of that epoch for ever. The same holds beyond `--discard-after-version`.

**Credentials stay only if nothing later is known.** Keeping them always would revive one that was revoked in a version that only mirrors have. Voiding them always, as before,
stops every writer and the archiver. The cost of this rule: a mirror that is a single version ahead voids them.

**A gap refuses even if mirrors are later.** The catalog has no versions, so nothing shows that the mirrors are beyond the damaged part.

## Duration

The roofline for the base is one sequential read, AES-GCM and one write. A restore from a backup also hashes every record. That is skipped here, because the archiver
has done it and the encryption authenticates the result. The replay is the origin's own apply path, one version after another, so it cannot be faster than a node that catches up.

`finchpost bench restore --records 6000000 --versions 1800`, on 4 cores of a shared AMD EPYC machine, without dropping the page cache. The base has 4.8 GB, and the log
540,000 guarded edits in 238 MB.

| Run | Base | Replay | Sync and files | Total | Edits/s |
|---|---|---|---|---|---|
| 1 | 11 s | 62 s | 6 s | 79 s | 8,800 |
| 2 | 23 s | 64 s | 5 s | 92 s | 8,400 |
| 3 | 23 s | 76 s | 8 s | 108 s | 7,100 |

At those rates, three days of 300 edits/s would take 2.5 to 3 hours, and one day 50 to 60 minutes. Bases are daily, so the replay was left alone. Committing several versions at once
might gain, but was not tried: it would bring back the second commit mode that was just deleted.

## Checking it

A write is acknowledged before it is archived, so the checker's rule that every acknowledged write survives is false here. A history now declares the lost range. No node
may have served a version in it, its acknowledgements are void, and the writers send their last 200 transactions again: kept ones must repeat their outcome.

With a stopped archiver and no mirror, served versions are lost by design. The wait for the archive is then visible only in time: no lost root may be served within 4 s
of the recovered version. That needs no knowledge of when the pause took effect.

The full disk is a file-size limit, and so EFBIG. A real ENOSPC needs a loop device, and so root.
