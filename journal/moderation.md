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

## The commands' checks, at `7a349fac`

with a `rating`. Ratings are numbers from 0 to 5. Every command refuses a JSON object with other members or types, unless you pass
`--allow-any-value`. The `review` commands also refuse plain text that looks mistyped, such as a file name, or a score of `4,3`.

- The edit is refused if the score changes while the command runs, or if `review_count` follows neither from the current score nor from
  the stored reviews: another moderator was faster. Look the company up and repeat it. `--expected-score TEXT` replaces both checks
  with an exact comparison, and `--overwrite-score` drops them.
- `covers_subdomains` and `warning` are kept unless the new score has them; `"warning": ""` removes a warning. A `put` through `write` replaces the whole value.

| Refused | Examples | Allowed by |
|---|---|---|
| A put of a key other than `score` and `review/ID` | `17`, `reviews/17`, `review/17 ` | `--allow-any-key` |
| A put under a host name without a dot | `htps:/shop.example/page`, whose host is `htps` | `--allow-dotless-company` |
| Two spellings of a host that have the same key in one file | A score for both `www.shop.example` and `shop.example`, or different ones for `Shop.example` and `https://shop.example` | `--allow-merged-companies` |
| A URL with a path, query or user name, also in a delete: a seller's name is `market.example~ID` | `market.example/sellers/a`, `seller@market.example` | `--allow-merged-companies` |
| A company's integer ids of different lengths | `review/7` and `review/10` | `--ascending-ids`, `--allow-unordered-ids` |
| A company's ids whose order contradicts over a third of their reviews' dates | `review/R101` of January and `review/R102` of May; random UUIDs | The same; see Review ids |
| JSON that is not one of the forms above | `{"rating": "5"}`, `{"date": 1767400000000}` | `--allow-any-value` |
| A put of a review that an earlier line deletes | | `--allow-reused-id` |

`write` also compares each new id with a stored review of its company. `review add --id` makes no comparison.

**A put of a review that was taken down** fails its line of `write`, unless you pass `--allow-reused-id`. That includes the reviews of a removed company, and
holds after a restore. Until a removed company has a record again, it holds for any key, the score and the ids of `review add` included. For a
company of over 2,000,000 records, it then still holds for any review id.

The origin decides when the put applies, so a takedown also holds against a `write` that is already running.
A refusal is final for its transaction id: repeat the line under a new one.

Releases before 0.5.0 kept no record of removed ids. Supply them once, from any dump that has those reviews, such as the first import or
the database with its removed and rejected rows. It must have none that awaits approval, since that review would count as taken down too.
Reviews that the network still has, under either form of their id, are left as they are:

```sh
finchpost diff --record-takedowns old-dump.jsonl | finchpost write --yes -
```

**A `delete` or `delete_company` that matches nothing** fails the command. `write` reports its line, applies nothing of that line, and continues with the next.
`--allow-missing` accepts such deletes, except those of a malformed key. A record that is stored under a malformed key or company can
be deleted without a flag. The check adds a precondition, so one line holds at most 5,000 deletes.

**Over 100 removals in one run** need a confirmation, whether the input lists records or whole companies. `write` asks on the controlling terminal, also if
its input or output is redirected. Without a terminal it changes nothing unless you pass `--yes`.

The flag refuses an id that is already converted. A network that stores such ids unconverted must first convert them.
Converted ids keep the database's order, so they are refused only if about ten dates or more contradict it. Dates count as far as they are
unambiguous: `03/04/2026` only by its year. Nothing shows the order of equal-length ids whose reviews have no `date`.

## Credentials and repeated commands, at `7a349fac`

Before a node refuses an unknown token or invitation, it applies every committed entry, so a new one is never refused as unknown. A write
with a token that the node lacked until then gets status 503. Such requests share about ten log entries a second per node.

openapi.yaml describes the routes under `/v1/admin`. They need a bearer token: a viewer's for the overview and the shard status, a
moderator's for records and the audit trail, an archiver's for backups, and an operator's for everything.

Tokens and invitation secrets are generated by the caller, and only their SHA-256 hashes are stored. A log entry names the
credential that requested it, so a revocation holds from its position in the log. Each admin route also waits until its node has applied every
committed entry, and then checks the token. The gate override cannot wait, so it needs the cluster secret as well.

A request that is delayed in the network cannot undo a later one. The commands send an `Idempotency-Key` header, which is the same in each
attempt: a change of a credential, an invitation, a mirror or a split applies once per key and body, and a repeat gets the first outcome.
A token that was revoked or used up can never be added again, with or without that header. Both need log format 4.
