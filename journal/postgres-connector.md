# The PostgreSQL connector

**Problem.** A team needed 57 dense lines of outbox and retry logic to keep a database in step, and had to pause every worker to reconcile.

## Choices

| Question | Chosen | Rejected, without building it |
|---|---|---|
| Library | The JDBC driver's replication API, with a decoder for pgoutput's keys: one jar, which only `sync` loads | Debezium's engine brings Kafka Connect, and its events would still need everything below |
| Values | Events supply keys; rows are read in a snapshot | Values from events lack unchanged TOASTed columns and the company's host name, and a replay sends old values |
| A score with its reviews | The snapshot comes first, then a marker message in the WAL. A round takes every transaction before the marker that the snapshot contains | Reading rows when their event arrives gives a score that counts reviews whose events have not arrived |
| Repeats | Each round compares with the origin (`record-states`), so a replay sends nothing | Ids derived from WAL positions need the same batches after a restart, and expire after a day |
| Republishing | A table holds the version of each delete that the connector made. A put is allowed if that is still the record's last edit, and carries `if_unchanged_since` | Disabling the guard for a change of status would undo a moderator's takedown |
| A killed connector's request | An outbox in the database, which the next connector sends first | Without it, a put can apply after the successor has found the review unpublished and absent |
| Gaps: first start, lost slot, `TRUNCATE`, backlog, restore | One mechanism: a new slot, and `diff`'s comparison in its exported snapshot | Reconciling beside the stream would avoid the delay, but needs a way from a record's key back to its row |
| Threshold | Per database transaction; the removals and their company's score wait in a table | Per round, ordinary moderation would exceed it after any outage |

A commit reaches the stream before other sessions see it, for as long as a synchronous standby takes. So a round checks each transaction's id
against its snapshot, and confirms no position past one that is not visible yet.

## Measurements

`scripts/bench-postgres`: PostgreSQL 15 with fsync, three origin nodes, the connector and pgbench on one machine; 50,000 reviews of 10,000 companies at the start.
A transaction changes one review and its score. An edit is an acknowledged put or delete; several changes of one record in a round are one edit.
The latency runs from the commit time in the WAL to the end of its round, and comes from the connector's histogram.

**The target, 3,000 edits/s with a p99 of 3 s, is not shown.** All runs were on 18 cores of a busy machine, and lasted 30 to 45 s. None left a difference.

| Code | Load average | Transactions/s | Edits/s | p99 |
|---|---|---|---|---|
| First version | 26 | 3,000 | 2,499 | over 10 s |
| `record-states` from leaves and the removal index, in parallel; the outbox stored uncompressed by PostgreSQL | 13 | 1,700 | 2,968 | at most 2 s |
| The same | not recorded | 3,000 | 4,387 | 5 to 10 s |
| The same, beside the test suites | 205; 169 | 1,900 | 2,910; 3,364 | 5 to 10 s |

In the first version, 9 of 25 stack samples waited for `record-states`, which made up to 47 reads per new review. At 3,000 transactions/s, 13 of 25 now wait for the
write. A round's steps are serial, so the next thing to try is reading one round's rows while the previous round is being written.
The first reconciliation, of 60,000 records, took 15 to 28 s, and the connector's resident memory was 566 to 835 MiB.

## Limits

- Changes wait during a reconciliation, which sorts all rows and exports the network twice. It was run with under 200,000 records.
- Partitioned tables are refused: PostgreSQL publishes no event for a detached or truncated partition.
- Two spellings of one host are reported only if one round or a reconciliation reads both. Otherwise the later change wins.
- After a restore from mirrors, the origin's removal index is incomplete, and `record-states` is back to 47 reads per new review.

## Withdrawn

The connector is not in the product. A review by reading, after the measurements above, found ways in which it deletes reviews and undoes takedowns. None has been reproduced or fixed.
`experiments/postgres-connector/connector.patch` has its code, tests and guide.

| Finding | Where | Suggested fix |
|---|---|---|
| After a rewriting `ALTER TABLE` or a `TRUNCATE`, a snapshot that precedes the table lock sees an empty table. The round then deletes every changed review, past the threshold | `Connector`, `SourceReader` | `LOCK TABLE … IN ACCESS SHARE MODE` before the snapshot |
| Takedowns are checked only at a review's new address, so a change of its domain, company or `created_at` republishes it | `ChangeWriter` | Check the old address too |
| A later small update of a row whose removal is held deletes its record without confirmation, and a company's update sends the held score | `Connector`, `ChangeWriter` | Consult the existing `held` rows |
| `unpublished` survives a restore of the origin, so a later takedown can be undone. A takedown in the same version as the connector's delete is missed too | `ChangeWriter` | Clear that table on a restore |
| Deleting a company that duplicates another with `www.` deletes the other's score. The test hides this with an extra update | `SourceReader` | |
