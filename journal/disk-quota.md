# Enforcing a mirror's disk quota

## Problem

Release 0.1.0 measured its directory once a second and then dropped shards. Dropping a shard starts a compaction, which needs
more space before it frees any. A mirror near its quota could therefore exceed it.

## Options

| Option | Result |
|---|---|
| Drop shards earlier, from the growth rate (0.1.0) | No bound. It also kept 400 MB free, up to half of a small quota |
| RocksDB's `SstFileManager` with a space limit | Not built. It ignores the write-ahead log and checks a flush after writing it. It reserves a compaction's input size, so a full store would refuse the compaction that erases a shard |
| Reserve space before each commit | Chosen |

`SpaceReservations` admits a commit if these fit in the quota: all files, three copies of the commit, two of the memtables, level 0
with the base level, and 16 table files per background job and for one more. Table files are 1/512 of a quota below 8 GiB, which
keeps that term at 9%.

Clearing buckets and directory changes are never refused. Otherwise a mirror above its quota could neither learn its shards nor
drop one.

## Measurements

One mirror of each release, with a 500 MB quota and all 16 shards assigned, followed one origin node while `finchpost write` added
records. A script summed the files every 20 ms or more. One run each, on a busy machine. Both mirrors gave the same 200 answers.

| Case | Peak, 0.1.0 | Peak, reservations |
|---|---|---|
| 700,000 records | 360 MB, ending with 4 shards | 436 MB, ending with 7 |
| 200,000 records, and 400 MB of other files | **592 MB** | 467 MB |

The first case was expected to break 0.1.0, and did not: its large fixed reserve protects a small quota.

## Cost

In the second case the mirror dropped only one shard a minute, and after four minutes 2 of its 12 remaining shards were ready. It
forwarded the others, and logged each refused write. The effect of smaller table files on a mirror's CPU time was not measured.

## A fixed reserve does not bound compaction

`DiskQuotaTest` once measured 1.8% above the quota, and 0.2.0 answered by raising the reserve from 6% to 9%. Sampling RocksDB's
properties every millisecond under that test's workload (40 MB quota, purges without pause, four processors, busy machine) showed two
causes, neither of which has a bound:

| Cause | Evidence with 0.2.0 |
|---|---|
| A running compaction, flush or iterator references a whole version of the file set, so files that other compactions replace meanwhile stay on disk | Such files reached 16 to 27% of the quota in ten runs. The peak stayed below 92% only because the store was not full then |
| The purge after a drop starts at once, while the replica's 32 snapshots still hold the shard. The compaction with the range tombstone then copies all of it | With one snapshot held for 3 s, peaks of 90, **110 and 119%**. The test had no snapshot |

| Option | Result |
|---|---|
| Raise the reserve again | Either cause can reach the size of the store |
| Select every compaction in Java | Not built: it would replace RocksDB's level management |
| Block in a compaction listener | Not built: a blocked compaction itself references the replaced files |
| `SstFileManager` for compactions only, beside the write reservations | Chosen. Peaks of 88 to 89% in the three runs with a snapshot |

`CompactionLimit` sets RocksDB's maximum out of reach and moves the "compaction buffer" instead, so no flush can fail. The objection in
the first table remains true: RocksDB refuses the compaction that erases a shard. `IncrementalPurge` runs a refused key range
without the limit, but exclusively, and only when no replaced file remains and no snapshot precedes the deletion. That step relies on
the reserve. The three runs took 19 to 31 s instead of 12 to 15 s; a refusal pauses compaction for a second.

A test without continuous purges showed a third fault, also in 0.2.0: RocksDB rewrites files that a released snapshot held only after a
later commit, and a full store refuses commits. The purge therefore waits for those snapshots before it starts.

`QuotaPolicy` now subtracts other files from the quota, and drops all displaced shards in one step.
Two mirrors with 500 MB quotas and 12 shards followed 50 edits/s, and each got a 280 MB file (one run, busy machine). The new one
dropped five shards within 10 s and a sixth later, and held six ready shards from 60 s on, with 15 lines of output in all. After 130 s,
0.2.0 had dropped three, had four of nine ready, and had logged 341 lines.

## A full disk

Release 0.4.0 logged 54 stack traces in 74 s. The store's writers now report to one `DiskMonitor`. In one run, a mirror's tmpfs was full for
74 s under 100 edits/s. The monitor logged one line, and the monthly traffic count another. All 1,229 lookups were right. The mirror was in
sync within 10 s of space returning, and its status was clear within 30 s.

## One controller

The origin assigned shards by the configured quota, and the mirror dropped and restored them by its own measurements. The origin did not know the mirror's other files, and the mirror
did not know the size of a shard that it lacked. Six bugs came from that, and two stayed open: the mirror took back shards that could not fit, and could not tell a repair that would end from one that would not.

| Option | Result |
|---|---|
| Publish shard sizes in the directory | Not built: both sides would still select |
| The mirror only reports, and never drops | Not built: a mirror without a URL sends no statement, and other files would exceed the quota until the origin had scanned |
| Lower the report step by step until writes succeed | Not built: the origin takes minutes to scan, so the report would overshoot |
| **Report usable bytes; drop as a last resort, until the origin answers or the report rises** | Chosen |

The report is the quota of an ordinary statement, so origins of 0.6.0 act on it. The mirror no longer remembers the sizes and hashes of dropped shards, or downloads one to measure it.
A purge now postpones a drop for as long as each one leaves fewer buckets to repair, or the shards are unchanged. The first version lacked the second
condition, so the repair of one large bucket counted as no progress.

**Costs.** The origin cannot know which shard the mirror dropped, and may remove another, which the mirror then exchanges by a download. After a drop it refills the quota to 60%, not to the earlier level.
The evidence is `QuotaPolicyTest`, with a model of the origin, and `VolunteerTest`; no mirror was run near its quota under load.

## The thresholds, at `7a349fac`

The quota counts every file in the data directory, including temporary files, the cache and a log that
you put there. Before each write of records, the mirror reserves space for them and for the compactions
that follow, about a tenth of the quota. It does not store what does not fit, and forwards those lookups.

The origin alone selects your shards, within 75% of the **usable** quota that the mirror reports: the quota less other files. For example, a log
of 1.7 GB in a quota of 8 GB leaves 6 GB usable, and the origin reduces the shards to 4.5 GB.

| The data directory has | The mirror |
|---|---|
| 85% of the quota reserved | Shrinks its page file |
| Shards and other files above 85%, 97% reserved, or refused writes | Erases overwritten values, for as long as its repair advances, unless the files exceed the whole quota |
| The same after that, the last two for 30 s | Drops the shards that do not fit, unfinished ones first, and reports less |
| Less than 85% reserved, 10 minutes after a drop | Reports its whole usable quota again, and holds what the origin assigns. That wait doubles with each further drop, up to a day |

After you lower the quota below the current use, the mirror waits up to 10 minutes for the origin's selection, and stores no records until it has erased the other shards.
Erasing starts about 30 s after a shard is removed, and needs up to a tenth of the quota beyond the current use.
