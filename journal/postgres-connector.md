# The PostgreSQL connector

**This describes code in [`experiments/postgres-connector`](../experiments/postgres-connector), which is not in the product.**

**Problem.** A team needed 57 dense lines of outbox and retry logic to keep a database in step, and had to pause every worker to reconcile.

## Choices

| Question | Chosen | Rejected, without building it |
|---|---|---|
| Library | The JDBC driver's replication API, with a decoder for pgoutput's keys: one jar, which only `sync` loads | Debezium's engine brings Kafka Connect, and its events would still need everything below |
| Values | Events supply keys; rows are read in a snapshot | Values from events lack unchanged TOASTed columns and the company's host name, and a replay sends old values |
| A score with its reviews | The snapshot comes first, then a marker message in the WAL. A round takes every transaction before the marker that the snapshot contains | Reading rows when their event arrives gives a score that counts reviews whose events have not arrived |
| Repeats | Each round compares with the origin (`record-states`), so a replay sends nothing | Ids derived from WAL positions need the same batches after a restart, and expire after a day |
| Republishing | The origin marks a delete whose transaction has `if_unchanged_since` and the reason `finchpost sync`, and any later edit overwrites the mark. A put is allowed only over such a delete | Disabling the guard for a change of status would undo a moderator's takedown. A table of the connector's deletes was built, and failed; see below |
| A row that moves | A table has each row's address, and its former one until the record is stored at the new one. A takedown at either blocks the put | The old address in the event is lost after a second move, and a reconciliation has no events |
| A killed connector's request | An outbox in the database, which the next connector sends first | Without it, a put can apply after the successor has found the review unpublished and absent |
| Gaps: first start, lost slot, `TRUNCATE`, backlog, restore | One mechanism: a new slot, and `diff`'s comparison in its exported snapshot | Reconciling beside the stream would avoid the delay, but needs a way from a record's key back to its row |
| Threshold | Per database transaction; the removals and their company's score wait in a table | Per round, ordinary moderation would exceed it after any outage |

A commit reaches the stream before other sessions see it, for as long as a synchronous standby takes. So a round checks each transaction's id
against its snapshot, and confirms no position past one that is not visible yet.

## Measurements

`scripts/bench-postgres`: PostgreSQL 15 with fsync, three origin nodes, the connector and pgbench on one machine; 50,000 reviews of 10,000 companies at the start.
A transaction changes one review and its score. An edit is an acknowledged put or delete; several changes of one record in a round are one edit.
The latency runs from the commit time in the WAL to the end of its round, and comes from the connector's histogram.

**The target, 3,000 edits/s with a p99 of 3 s, is met in two runs of three, with little headroom.** The final code ran on an idle machine with 32 cores, for 30 s after 10 s of warm-up.
The two rates alternated, and no run left a difference.

| Transactions/s | Edits/s | p99 |
|---|---|---|
| 1,900 | 3,083; 3,269; 3,288 | **3 to 4 s**; at most 2 s; at most 2 s |
| 3,000 | 3,203; 3,882; 3,614 | Over 10 s in each |

In the first run of each rate, the host withheld 13 and 20 s of processor time, and in the others under 1 s. A round's steps are serial, and it ends with a version.
So a round that misses a version takes another second, and the next has more to do. The final code was not profiled.

The following runs precede the [review](#review). All were on 18 cores of a busy machine, and lasted 30 to 45 s. None left a difference.

| Code | Load average | Transactions/s | Edits/s | p99 |
|---|---|---|---|---|
| First version | 26 | 3,000 | 2,499 | over 10 s |
| `record-states` from leaves and the removal index, in parallel; the outbox stored uncompressed by PostgreSQL | 13 | 1,700 | 2,968 | at most 2 s |
| The same | not recorded | 3,000 | 4,387 | 5 to 10 s |
| The same, beside the test suites | 205; 169 | 1,900 | 2,910; 3,364 | 5 to 10 s |

In the first version, 9 of 25 stack samples waited for `record-states`, which made up to 47 reads per new review. At 3,000 transactions/s, 13 of 25 now wait for the
write. A round's steps are serial, so the next thing to try is reading one round's rows while the previous round is being written.
The first reconciliation, of 60,000 records, took 15 to 28 s, and the connector's resident memory was 566 to 835 MiB.

## Review

The first version passed its tests and was withdrawn after a review by reading. Each finding then got a test in `PostgresSyncTest`, which was run against that version.

| Fault | Reproduced | Fix |
|---|---|---|
| A snapshot that precedes a rewriting `ALTER TABLE` sees an empty table, so the round deleted every changed review | Yes, and a deadlock with the migration | Lock both tables before the snapshot, with a timeout below `deadlock_timeout`. A reconciliation cannot, since creating the slot waits for the migration. It locks afterwards, and compares the tables' file ids |
| A new host, company or `created_at` republished a review that was taken down | For a host | The address table. While the former record is stored, the put has its existence as a precondition, and a mass move is held whole |
| A small update sent a held removal or score | Yes | Plans consult the held rows, which also survive a reconciliation |
| A takedown in the version of the connector's delete was undone | Yes | The origin's mark: a version cannot order two edits within it |
| After a restore, the table of deletes would cover a later takedown | No: a restore never reuses a version number. By reading, it did cover a takedown recovered from mirrors | The mark is restored with the records, and is void after a restore from mirrors |
| Deleting a company that duplicates another with `www.` deleted the other's score | Yes | The address table yields the other rows of an address |
| New: `ALTER … USING`, a replaced column, or a publication that was restricted for a while changed values without an event | The first | The fingerprint has the file id, the column numbers, the publication's row version and the timeline |
| New: a `bigint` company id beyond the reviews' `integer` column stopped all companies | Yes | Integer keys are compared as `bigint` |
| New: a refused transaction was not sent again until its rows changed | By reading | The status `refused`, with retries |
| New: with `synchronous_standby_names = '*'`, commits can wait for the connector, which waits for its own marker | By reading | The setting is refused |

`PostgresSyncModelTest` runs seeded changes, moves, migrations, takedowns, kills and a restore, and compares the export with the tables.
Seeds 1 and 2 with 400 steps each, and seed 37 with 160, found no further fault. It varies only the default mapping: no `created_at`, and no ids per company.

A second review, by another model, closed the two missed takedowns that the first had left open, and found one more.

| Fault | Fix | Rejected |
|---|---|---|
| A move's put and delete are two transactions. A takedown of the former record between them left the new one | The put moves the former address to the table `moves`. Each round ends by reading those records, and deletes the new one after a takedown | One transaction for both separates the former company's reviews from its score. Deleting first needs an order among companies, which a swap of hosts lacks |
| A restored database lacks the later moves, so a review that moved and was taken down returned at its old address | The origin records the last version with a connector's transaction, and the connector stops if its tables do not know that version. This also stops a connector of a copied database | Marking a move's delete misses a review that was first published after the backup. Searching the audit trail is unbounded, and cannot map a company's takedown to rows |
| By reading: with `numeric` or `citext` company ids, a review's `1.0` matched no company `1`, so its changes were dropped | Such types are refused | |

The mark and that version are metadata outside the signed tree. Both are written only from log format 5, for transactions with `if_unchanged_since`, which 0.6.0 cannot log.
So its logs replay unchanged. A `revert` has its own reason, so its deletes count as takedowns.

## Limits

- Changes wait during a reconciliation, which sorts all rows and exports the network twice. It was run with under 200,000 records.
- Partitioned tables are refused: PostgreSQL publishes no event for a detached or truncated partition.
- A takedown that falls between a move's put and delete reaches the new record a round later.
- After a database restore, the operator maps the later takedowns to rows.
- If two companies swap hosts and one record was taken down, both rows are `taken_down`, and the other record stays under its former host.
- After a restore from mirrors, unpublished reviews count as taken down, and `record-states` is back to 47 reads per new review.
