# An independent check of the review indexes and the changes for growth

A model that wrote none of the code read the commits from `790f3173` to `381dc4a6` for lost data and wrong answers, and tried the likeliest causes on separate processes.
It had 40 minutes and four cores of a busy shared machine, so no timing here is a measurement. It found no lost write and no wrong answer.

## Found and fixed

| Fault | Test, which failed first |
|---|---|
| [`export` and `diff` failed, and marked a sound store as corrupt](bugs/export-reads-index-summary.md), once a company's summary and score each exceeded 160 bytes | `FilterTest.exportReadsTheValuesOnBothSidesOfALargeSummary` |
| The counts gave the extension's query a third range, and partial mirrors refreshed only sections of up to two ahead. So refresh-ahead no longer applied to the main job | `RefreshTest.firstPageWithCountsIsRefreshed` |

The existing tests missed the first because their summaries were all inlined. The benchmarks cannot show the second: **their browser model still sends the two-range query,**
so their bytes and local share leave out the counts. Partial mirrors of 0.6.0 answer the new query, but do not refresh it ahead.

## Tried, and held

**An upgrade.** Release 0.6.0 created a network of one origin node, one full mirror and about 10,000 reviews. Its writer stored the keys next to the reserved range (`r`, `rz`, `r` U+FFFF, `s`)
and their look-alikes (`r` U+00FF `c`). The origin was then upgraded, and killed once during the backfill, with edits throughout. After each step below, the TypeScript client paged through three filters of
nine companies at the mirror alone, about 80 pages. Every review and each filter's count equalled a model that shares no code with the product.

| Step | Mirror |
|---|---|
| The backfill ends. The companies include 9,000 reviews, keys of 255 bytes, and pages of 63 reviews of 120 KB | 0.6.0 |
| One version takes a company from 19 to 20 reviews, one from 20 to 19 and one from 60 to 2, corrects a review to plain text, and deletes and refills a company | 0.6.0 |
| A restore from a backup that 0.6.0 took before the upgrade, rolled forward from the mirror; then more edits | 0.6.0 |
| A split into 512 shards | Upgraded |

The export equalled the model before and after the restore. A split into 256 shards waited for the mirror of 0.6.0. That release's `lookup` returned no derived record, and worked at 512 shards.
Its `write`, `review takedown` and `export` worked at log format 5. It rejects the default output of `admin client-config` with a clear error, and accepts `--format 1`, as the changelog says.

**Histories.** A recorder and checker that share no code with the product ran twice on five origin nodes and two shields, with one lying mirror, 300 retained log entries and both clients.
Its reviews have no facets, and it sends no filtered query.

| Commit | Faults | Answers | Acknowledged writes | Violations |
|---|---|--:|--:|--:|
| `381dc4a6` | A cut Raft link, one-way loss, rolling restarts, flapping links; two splits and a recovery | 12,136 | 42,357 | 0 |
| `5abd6c58` | A killed minority, wiped disks, a paused minority; two rotations and a purge | 7,214 | 28,274 | **5**, all of timing |

In the second run, the wiped origin node needed 140 s to serve again and two wiped mirrors 70 and 78 s, against the checker's limit of 60 s. One lookup at a running origin node exceeded its timeout of 4 s.
The origin node took 40 s to log its first line, 51 s to copy the checkpoint and 32 s to catch up. Another cluster of three nodes shared the four cores during exactly that time, so lack of CPU is the likely cause. It is not established.
A third, short run was meant to repeat the wipe without that cluster. It ended after one cut link, without a violation, and before the wipe.
A later run on 18 cores with priority (five origin nodes, six mirrors, `f7f579f4`) wiped an origin node and some mirrors ten times. Every origin node served again within 11.7 s, and every mirror within 6.5 s, with its repair
complete within 11.7 s. The checker's only complaint was refused transactions: its writer sends no `Finchpost-Guards`, and in the one case that was traced, had put a deleted review again.

Five earlier reproductions of consensus bugs still hold: a leader's truncation of its own log, a purge that stopped the leader, the feed's retention, two nodes' clock drift, and an unreachable watermark.
The clock drift's first set-up timed out while about 20 processes shared the cores; it was run again.

## Only read

- **Determinism.** The seal reads only committed state, orders its mutations, and commits the backfill's cursor with the version. Its parallel reads of one transaction race only on immutable caches and a size estimate.
- **The fallback to the last complete version** checks `min_version`, the key epoch and expiry.
- **Deferred cache updates** are selected by bucket hash, and written only while their state is served. A purge does not clear their differences from the heap, but nothing can read them afterwards.
- **Slice outlines** are validated by the bucket's hash, and a client verifies each section anyway.
- **The quota.** A mirror still drops a shard without knowing whether another has it. The origin has every shard, so this costs forwarding, and a source for a restore without an archive.
- **The mapped top tree** is a scratch file that each start rebuilds. On a disk that is full at the start, all its blocks go to the heap: 256 MiB at 2^23 buckets, which a default mirror does not have (calculated).

## The replaced tests

The admission's simulations keep their thresholds, and the tests of the import, the fallback and the state store assert as much as before. These cover less:

- `packaging/test-upgrade` no longer has any writer of 0.6.0 after log format 5 starts, and its `client.json` comes from 0.6.0.
- `QuotaPolicyTest` no longer requires that repeated purges of unchanged shards drop none. The behaviour changed with it. Both have since been restored.
- The last-resort test in `RequestLimitsTest` needs `Retry-After` on one response and accepts status 200 for the rest.
- The mutant `restore-roll-forward` now also disables `--min-version`, and `restore-version` the record of lost versions. So neither shows that the checker notices its first guard alone.

## Not reached

`revert` and a restore from the archive with indexes, beyond the authors' tests. Partial mirrors with filters or 512 shards. Crashes and a full disk with the mapped top tree. The quota on real processes.
The backfill on several origin nodes. The replaced browser tests were read, not run, and the scaled `ConnectionAdmissionTest` was not compared.
