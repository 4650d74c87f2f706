# Undoing a bulk mistake

**Problem.** A dump that was cut off removed 1,470 of 1,500 records, all as takedowns. [A confirmation](bugs/cut-off-dump-removes-records.md) makes that rarer, but a job
with `--yes`, or one that overwrites values, still does it. The only remedy was a restore, which stops the network and discards everyone's later edits, takedowns included.

**Source.** The audit trail has keys but no values, and the store has one version. The archive has both a base and the log, and only a replay tells which
transactions applied and what they replaced. `revert` replays from the newest base before the range to the archive's end, because later edits decide what to skip.

**Rule.** A record gets back its value from before the last uninterrupted run of reverted edits, unless another edit follows.
Restoring the value from before the range would be simpler, but wrong when someone corrected or took down the record between two of the mistakes.

**Memory.** The earlier values and the other edits are rows of a temporary RocksDB store. The import's external sort was the alternative, but it would need every
edit's previous value, including those of other credentials. The heap holds one version's transactions.

## Edits after the output is printed

| Option | Result |
|---|---|
| Value preconditions, and `write --allow-reused-id` | They cannot see a takedown of a record that is already absent, and database workers send exactly those. Writing the file again after a takedown would also reinstate the review |
| Also ids derived from the content | They stop a repeat, but only for the 24 hours that outcomes are kept |
| `write` reads the audit trail first | It leaves the race that [the guard was built to close](bugs/write-undoes-concurrent-takedown.md) |
| Also `ignore_deletions_through` (chosen) | The origin records each deletion's version. A line waives only the deletions that `revert` has examined, at its position in the log |

The last costs one more metadata row per deletion, and is part of log format 5. These options were compared by argument; only the chosen one was built.

## Measurements

`diff` of the first 2% of a generated dump, `write --yes`, `revert` with a heap of 256 MB, and `write`. The export afterwards was identical to the first one.
Each is one run, with the cluster and the commands on three cores of a busy shared machine.

| Records; restored | `revert` | Its peak resident memory | Output | `write` |
|---|---|---|---|---|
| 1,500; 1,470 | 2.5 s | 150 MB | 2 MB | 3.6 s |
| 300,000; 294,000 | 71 s | 548 MB | 447 MB | 63 s |

The floor is to extract the base and replay the log, as a restore does. The large run took 260 µs of CPU per restored record, far above that of copying 1.5 KB
three times. It was not profiled or tuned: the command is rare, and keeps pace with `write`.

**Limits.** A review that the revert deletes counts as taken down. A mistaken delete that matched nothing stays a takedown. A line has a whole company, so a
later edit of one record refuses the others too, until `revert` runs again.

**Test.** `RevertTest`.

## A later put of the same value

Value preconditions cannot see a put that leaves a record as `revert` found it, so the output undid that acknowledged write.

| Option | Verdict |
|---|---|
| `write` reads the audit trail first | It leaves a race |
| The origin scans its audit trail from the printed version | Exact and free for other writes, but a day's trail would stop signing for about a minute (estimated) |
| A version per company | A busy company could never be reverted |
| A version per record, for puts too (chosen) | One metadata row of 21 bytes per edited record. `ignore_deletions_through` became `if_unchanged_since` |

The same row records a delete whose precondition failed on an absent record. So a moderator's takedown of a review that the mistake has already removed still holds.
