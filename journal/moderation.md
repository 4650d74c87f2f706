# Moderators' mistakes, reading back, and erasure

## Problem

Release 0.4.0 acknowledged a delete of `17` in place of `review/17`, stored `https:/shop.test/page` under the company `https`, and let a
seller's score overwrite its marketplace's. Of the first 37 cases of `ModeratorIntentTest`, 36 fail on it. The data could not be read back,
because the tree has only hashes of host names, and nothing recorded who removed what.

## Deletes that match nothing

| Option | Result |
|---|---|
| The origin counts misses in the outcome | Not built. It changes the stored outcome, and the rest of the line still applies: the score would drop by a review that stayed |
| The command reads each key first | Not built. It races, and a repeat with the same ids reports every delete as missed |
| **The command adds `exists: true`** | Atomic, repeatable, and works against a 0.4.0 origin. It halves the deletes that fit in one transaction |

Wrong guess: that a precondition is invisible to the caller. It is part of the content hash, so repeating a file that 0.4.0 had applied
gave "refused" for a takedown that was in a version. `ReleasedDataTest` found it. `write` now asks again with the other form of the line.

No precondition says "this company has records", so `delete_company` is checked by a read. An outcome older than that read is a repeat.

## Merged companies

Refusing every second spelling of a host would refuse an ordinary file with one pasted URL. The first rule took two signs of two companies: equal keys, or reviews
under a path beside another spelling. A seller's score alone then still overwrote its marketplace's, because it looks like any pasted URL. So every URL with a
path is now refused, and the message names the host to write. Only `www.` is left to the comparison of keys, which runs on the sorted spill files.

## The order of ids

| Option for ascending ids of equal length | Result |
|---|---|
| Require a flag that states the order of all integer ids | Not built. Complete, but it fails every correct script of 0.4.0 |
| Guess from the size of the ids | Not built. Snowflake ids and timestamps ascend and are large |
| **Read the reviews' `date`** | Refuses only on evidence: more adjacent pairs ascend than descend. Reviews without dates stay undecidable |

`write` compares a new id with the company's median review. The first one is often from `review add`, whose ids have a length of their own.

## Removed ids

| Option for keeping them through a restore | Result |
|---|---|
| Compare the backup with the recovered records | Misses a review that was added and removed since the backup. Kept for versions before log format 3 |
| Add them to the outcome journal | Not built. It holds 25 hours, and a backup can be older |
| **A permanent journal of 8-byte digests in the data tree** | Complete, for 0.6% of the size of a removed review |

Takedowns before 0.5.0 left no trace in the store. Refusing every new id on an upgraded network until its history is supplied would stop
all writers during the upgrade. A rule about gaps between ids misses the usual case, a removed newest review. So `diff --record-takedowns` takes the ids from a dump.

## Scores

A precondition on the score that the command read catches only edits that overlap by about a second. The usual lost update is slower:
two moderators read the same count minutes apart. So the new `review_count` must also follow from the stored one.

## Audit trail and names

A node of 0.4.0 stops at an entry that it cannot decode. Asking the members before each entry, as log compression did, would drop audit
rows whenever a node restarted while a peer was down. So the log format is replicated state that rises once.

A transaction takes about 22 bytes of the trail (55,666 transactions with 90,000 keys and sequential ids, compressed as one file; the stored
chunks are smaller and compress less). At 300 edits/s that projects to 0.6 GB a day or more, hence 30 days for routine edits.

## Forced erasure

Ratis deletes only closed segments, and a quiet origin fills one in a day or more. Its methods that close a segment are internal, and a
leader change would pause writes. An entry padded to the segment size closes it on every node through the public interface.

Mirrors learn of the request from the directory tree, where 0.4.0 ignores records that it cannot read. Polling the origin would have failed
the mirrors that only reach other mirrors.

The first purge of 3M records did not start for six minutes: an export that `head` had cut off still held its snapshot. The command now
releases it. The rewrite itself took 69 s for 2.3 GB.

## Measured

3M generated records (4.2 GB), one origin node, on a 32-core host with a load average of 30 to 80. Compare CPU seconds, not wall time.

| | 0.4.0 | Now |
|---|---|---|
| Import on 4 cores, three alternating runs: wall s | 44, 51, 41 | 46, 51, 40 |
| CPU s | 159, 161, 166 | 166, 168, 162 |
| Store, MiB | 2,262 | 2,278 |
| `write` of 300,000 puts, three alternating runs: the origin's CPU s | 62, 61, 60 | 68, 69, 68 |
| `export`, 128 MiB heap, one run | | 86 s; 200 MiB resident; 52 CPU s, and 68 on the origin |
| `diff` with 90,000 differences, 512 MiB heap, one run | | 126 s; 760 MiB resident; 155 CPU s, and 64 on the origin |

Over half of the origin's Java time in an export is JSON string escaping, on one thread. By proportion, 60M records take 29 minutes to export
and 42 to compare. Pages were not parallelised, because an import takes about as long.
