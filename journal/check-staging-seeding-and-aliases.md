# An independent check of staging, unlogged seeding, aliases and edit versions

Someone who wrote none of it read the changes to the consensus module, the write path, the store and the alias code, and tried the likeliest failures. All runs were on a busy machine
(load average 40 to 250 on 32 cores), so durations are upper bounds.

## Found

| Bug | Cause | State |
|---|---|---|
| After a restore from mirrors, a put with an earlier `if_unchanged_since`, as `revert` prints it, undid a takedown | The field replaces the takedown guard, and the restore recovers no edit versions. Takedowns before log format 5 have none either | Fixed: `UnrecordedEdits` refuses every version before such a gap. `RestoreTest`, `OriginStateMachineTest` |
| On a subdomain, the extension showed a seller at a version whose marketplace no longer covered subdomains | Only an earlier query read the score, and a next page never did | Fixed: the final query has the owner's score. `redirect-lookup.test.ts` |
| `alias add` could store an unchecked alias during a rolling upgrade (found by reading) | A new node refuses the write with status 503, so the client tries the next one, which may run 0.6.0 | Fixed for the commands, whose first read now needs format 5. `AliasUpgradeTest`. Open for `write` |
| A first overload delayed a version by 7 s on slow links | The initial window of 1 MiB | Fixed, below |
| A subdomain's first record is missed if it arrives between the two queries for its parent's alias or seller | Only the first query has the subdomain | Open, with a test. The page is still the parent's at one version |

The regression tests of the first three fail without their fixes. The index backfill could list the aliases that 0.6.0 has stored. We left it, because a listed chain refuses every
transaction that keeps the alias, a takedown of its hidden reviews included.

## The initial window

Before the first commit, a node cannot tell a slow link from a cold process, so any rule that waits for a sample costs the step from idle a round trip. `LinkProbe` takes the sample earlier:
each node uploads 1 MiB of random bytes to a majority when it first has a quorum. Only a timeout of 3.5 s lowers the window to 256 KiB, so fast links keep their window unchanged.

Three nodes, each limited to 1.2 Mbit/s of Raft input, and ten writers of incompressible batches for 20 s, which began 12 s after the election. Each pair ran side by side:

| | Longest gap between versions | Acknowledged transactions of 20 KB |
|---|---|---|
| Before | 7.7 and 6.9 s | 50 and 50 |
| With the probe | 3.1 and 1.8 s | 20 (in 20 s) and 60 |

The second pair also counted the responses that arrived in another 20 s. With five nodes 150 ms apart and no loss, no probe timed out in one run. The p99 at 3,000 edits/s needs an idle machine and
was not measured again. An overload in a node's first seconds, or on a link that slowed after the probe, still meets 1 MiB. On a slow link each repeated probe takes the spare capacity for 3.5 s.

## What held

| Attempt | Result |
|---|---|
| A recorder and checker that share no code with the product: 3 origin nodes, 4 half mirrors (one faulty), bursts of 20 MB, 10 kills, wipes, pauses, restarts and one-way cuts, with splits, purges and key changes | No violation in 46,124 acknowledged transactions and 21,275 answers |
| The same with one origin node and one of two mirrors of 0.6.0, on a network that 0.6.0 created; 6 faults | No violation in 33,675 and 13,392 |
| Five earlier reproductions of consensus bugs | All hold. A sixth cannot be set up since 0.6.0 |
| A mirror killed at 15% to 100% of seeding 250,000 records under edits, 9 times; 6 times its write-ahead log was also cut | It completed each time within 28 s, and lost at most a quarter of its buckets. After the last 3, it alone answered 400 verified lookups |
| The mutants `election-recount` and `flush-before-reply` | `RatisGuardsTest` fails for each |

These runs preceded the fixes. The checker's writer got an empty `Finchpost-Guards` header, since it puts deleted reviews again. Its runs covered the topic filter only through splits and restarts.

By reading: a staged entry is used only for a request with exactly its bytes, and at most once, so a lost one costs a timeout. A leader holds four per member, and a member keeps one for a minute.
Unlogged commits are flushed atomically before any logged one.

## Tests that had changed

| Test | Verdict |
|---|---|
| `OriginStateMachineTest`, deletion in format 3 | As strict: it reads every key through the guard's own lookup, with a negative control. The rows that it no longer checks served only 0.5.0 |
| `ReplicationTest`, 400 to 150 KB/s | As strict: the transfer again outlasts the first timeout |
| `ShardSourcesTest`, `WriteBatcherTest`, `ProposalQueueTest`, `PeerLinkTest`, `RedirectTest` | The same assertions, with new constants or syntax |
| `RevertTest`, both restore tests, `HttpApiContractTest`, `test-upgrade` | Stricter |
| `main-path.test.ts` | Its page becomes a shop by another edit, as the new rule for articles requires, and it gained a negative case. The expected query follows the new range |
| The two mutants above | Weaker in kind, a stub in place of a schedule, but they had survived those schedules |
| `scripts/test` | The same class patterns and tags |

## Not tried

A real power loss during seeding. Staging with an archiver, or its heap under pressure. A follower's restart exactly between upload and append. `revert` of alias edits. Aliases under faults,
and in private mode. A test for the overloaded 5 Mbit/s link with a short queue, which needs a lossy queue that the unit tests' links lack.
