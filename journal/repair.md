# Repair

## Problem

A mirror returns with an empty, old or damaged store while 300 edits a second continue. It must move at
most 1.2 times the changed bytes, from peers that may lie, and finish although the root never stops.
Reviews per company are heavy-tailed, and edits fall on companies in proportion to their records, so a
*changed* bucket is far larger than the average of 57 records.

## What to transfer

`experiments/repair-granularity/run '' 8 128,8 256,32,4`: 233,472 generated records in 4,096 buckets and the
generator's edit stream. Cells are request plus response bodies, top tree included, divided by the raw
bytes of the changed records. These are counts, so each is one run. A day at full size is 0.43 edits per record.

| Method | 0.001 edits per record | 0.02 | 0.43 |
|---|---|---|---|
| Whole changed buckets, zstd (computed, not transferred) | 141.5 | 20.8 | 1.56 |
| One fingerprint per local record | 2.19 | 0.727 | 0.399 |
| First compare subtrees of 8 records | 1.40 | 0.619 | 0.397 |
| **Subtrees of 128, then 8** | **1.03** | **0.604** | **0.397** |
| Subtrees of 256, 32, then 4 | 1.01 | 0.607 | 0.398 |
| Floor: the changed records as one zstd frame | 0.447 | 0.383 | 0.364 |

Whole buckets miss the target even after a day. Plain fingerprints would do for a day, but not for an
outage of a few minutes, just past the feed's retention, which is the more common case. The fourth round
trip buys 2% there and nothing elsewhere.

Considered and not built:

- **Walking the source's trie by path.** A path is valid in one version only, so a long walk either pins a
  version at the source or restarts. Requester-side fingerprints and key intervals need no such state.
- **Source-chosen range boundaries.** Branch hashes do not commit to key prefixes, so a false boundary
  shows only when *another* source fails to match it, and the wrong peer is blamed. In the chosen format
  each response proves itself against the bucket hash.
- **Invertible Bloom filters.** They need an estimate of the difference, and the table leaves at most 9% to
  gain after a day.

## Not chasing the root

Deltas carry whole records. So the mirror applies them to unrepaired buckets too, remembers the keys of the
last 64 versions, and drops from a patch every key touched since the patch's version. No delta is
buffered or replayed, and each step can pin a newer version. `RepairServiceTest` copies a bucket of 30,000
records in one pass while each version edits it on both sides of the cursor.

## Failures and wrong guesses

- **Pinning "two versions back" never ends when versions stop.** The lag was meant to ensure that sources
  have the version. A test dropped the last delta before a pause, and repair kept restoring the older
  state. The pin is now the newest version that is 1.5 s old, at most two back.
- **The store already rehashes what it reads.** The first version hashed every value again in lookups,
  repair responses and the scrub. That code is gone.
- **Recovery from bit rot held the writer's lock** while it read every file, which on a large store would
  have stopped versions for as long. Found by reading, not measured. Versions are now published unstored
  during recovery, and their buckets are repaired afterwards.
- **Recursion over the deepest legal trie (2,552 levels) passed its test, then overflowed the stack in a later
  run** of the same traversal; frame sizes depend on what the JIT has compiled. A source could also have sent such a
  proof on purpose. Every traversal is now iterative.
- **The first fleet run measured the machine.** At a load average of 80 to 130 on 32 cores, repair took 35 s
  at the median and moved 1.20 times the zstd floor, against 1.06 in a later, smaller run; probably because a shed
  request has already sent its fingerprints. It also exposed a collapse of lookups; see
  [partial-mirrors.md](partial-mirrors.md).
- A second overloaded run (100 mirrors, load average 100) missed two targets: 35 s to the last first answer, and
  2.9% from the origin. Peers shed the top tree with the bulk traffic, and one timeout of each holder opened the
  way to the origin. The top tree and directory now rank above lookups, busy sources are retried with backoff,
  and failed ones get 8 s before the origin is asked. These three were not measured separately.

## Seeding

Filling an empty disk uses the same steps, with no fingerprints. With 1M records on one core, two runs took
80 and 92 s: 40% of the CPU time was RocksDB compaction, 9% flushes and 12% the JIT compiler, and 5.3 GB were
written for a store of 0.78 GB. Ingesting sorted table files would remove most of that half. It was not
built: one core already fills a 40 Mbit/s link, and ingested files cannot be merged with the deltas that
arrive for the same buckets, so it would be a second path.

## Seeding a whole fleet

The first design let holders ask the origin in timed waves of two, capped at eight waves, and used only *ready*
mirrors as sources. With 1,400 mirrors started at once the cap put almost everyone in the last wave. The origin
sent nearly every top tree (over 16 GB), then divided its uplink among all mirrors; after 110 s, 1% were ready
and their peers' uplinks were idle. Without the cap, whole-shard copies still need log2(holders) transfer times.

Sources already answered per bucket, so a pipeline needed no protocol change: ask a predecessor that is still
seeding, and treat "unavailable" as "not yet". `experiments/seeding/run-fleet` starts 48 full mirrors (20% offline,
10% of the rest faulty) with 10 Mbit/s uplinks and 31 MB to fetch. Times include about 25 s of start-up; one copy
at the uplink rate takes 25 s. One run each unless two are shown.

| Sources | Load average | Seconds | Copies from the origin |
|---|---|---|---|
| Timed waves | 25 | 67 | 3.0 |
| Any of eight predecessors | 25 | 97, 97 | 2.7, 2.0 |
| Two predecessors, more only while starved | 130 | 103 | not recorded |
| **The same, and the heads' uplinks are left to their successors** | 135 | 102 | 2.0 |

So the pipeline is **slower** on this small fleet, whose 2 MB shards become ready within seconds anyway. It is
kept because the origin's share no longer depends on a timer's guess of the transfer time. It flows at about
half the uplink rate (a third with eight predecessors, where eight successors fetched the same buckets from three
heads). Why it is not closer to the full rate is unexplained. A variant that widened past every idle predecessor
did not help: all mirrors widened at the start, stayed level with each other, and so never narrowed again.

Leases at the source were rejected: requesters are anonymous, so anyone could hold them all.

## A shard that never finished seeding

With 1,400 mirror processes (one shard each, about 70 live holders per shard, 40 Mbit/s), fifteen shards seeded in
about 90 s. Shard 12 was late when 150,000 lookups/s began, and then did not finish. It contains the largest
bucket, and 54 of its holders had exactly one bucket left. Forwarded lookups saturated its dozen ready holders,
and the origin served another 2,700 per second. Fleet-wide, repair steps per second were 175 `unavailable`,
17 `busy` and 6 `verified`. Too few holders caused the overload that prevented new holders.

| Cause | Change |
|---|---|
| Repair was shed above load level 0.3, and forwarded lookups held the level near 1. Ready holders sent at most 5 MB of repair data among about 340 MB in 70 s | Repair keeps about a quarter of a saturated uplink |
| A large bucket has one step at a time, and predecessors always came first. With eight of them, a poll was nearly always due, so ready holders and the origin were rarely considered | After 4 s without progress, predecessors have priority once per second |
| Any verified step restarted the stall timeout of up to about 40 s, and a typical holder had a small one every 12 s | Only 256 KiB of verified steps count as progress |
| One known ready holder excluded the origin until it shed 30 steps in a row | Busy holders extend the stall timeout from 8 to 20 s |

The first cause was measured; the others follow from the code and agree with the step counts. Each has a test
that fails without these changes: `AdmissionControllerTest` simulates one 40 Mbit/s uplink, and `ShardSourcesTest`
selects among two to five loopback mirrors with simulated step outcomes. These tests do not show the recovery
time or the origin's share of bytes at 1,400 mirrors.

Passing on part of a bucket would let large buckets use the pipeline too. It was not built: a partial copy
cannot prove its records against the current bucket hash.

## From a pipeline to an exchange

Reading the pipeline's code gave three reasons for its half rate; we did not measure them separately. Four parallel steps left gaps, so a
successor often asked for buckets that its predecessor lacked, and backed off. Each 2 s time slice ended by waiting for its slowest step.
And a shard's 70 holders formed a chain of 35 hops or more, mostly between regions, in which every large bucket stopped the flow once per hop.

Holders now start steps at random buckets, and ask a neighbour what it lacks before they claim any. The origin feeds one holder per region.
`experiments/seeding/run-shard` has 16 holders of the shard with the largest company; one copy at the uplink rate takes 18 s.

| Sources | Load average | Last holder ready | Copies from the origin |
|---|---|---|---|
| Pipeline | 112 at the start | 109 s | 2.7 |
| Exchange | 47 rising to 112 | 88 s | 5.0 |
| Exchange, with a profiler | 119 at the start | 111 s | 5.9 |
| Exchange | 15 to 29 | 42 s | 5.5 |

The first three runs measured the machine, so they show no gain, and 16 holders do not have the pipeline's depth. In the last, every holder
received 32 of 40 Mbit/s until the largest buckets remained. Those took the last 17 s in the region without an origin node, one step per round trip.

`run-fleet`, whose 16 small shards are fetched one after another, took 111 s with 4.2 copies from the origin at a load average above 100: no gain.

**The largest buckets come from the origin.** Eight holders that share one uplink for a 30 MB bucket need 50 s, and whole copies that double
need three generations. We also designed unverified transfers from a partial copy, checked by a second request to a complete one. Two
sequential round trips per step would have been no faster. So the origin pays, once per fleet.

**Wrong guess: compaction.** It is half of the CPU time when one mirror fills 1M records, but with one shard of 2M records
all native threads outside the JVM took under 4%. The JIT compilers took 30%, serving others 17% (zstd 11%), the event loops 20%, and verifying and storing 11%.
We left compaction alone, apart from its [lower priority](small-mirror.md).

## A day offline with 1M records

| Run | Load average at the end | Slowest first answer | Slowest repair | Origin's share | p99 of lookups |
|---|---|---|---|---|---|
| 30 s warm-up | 132 | 40.5 s | 83 s | 1.3% | 5.5 s |
| 90 s warm-up, with the change below | 11 | 3.9 s | 18 s | 0 | 149 ms |

After the first run we found by reading that a returning mirror could take the seeding role: one moment without a usable
holder sufficed, and the role lasted for the whole repair. A mirror with an older copy of the shard no longer
takes it. The two runs differ too much in load to show that this caused the 1.3%.

## Ready shards that lacked edits

In a chaos run, lookups failed while a full mirror that had restarted seconds earlier was the only honest node. Its status showed 16 ready shards,
and five seconds later 12 differing buckets. A starting mirror learns its shards from its first version's directory. It had applied two
more versions before sync subscribed to those shards, so their deltas were never fetched. Repair pinned the first version, finished, and
reported the shards ready. The difference then waited out a grace period of 4 s, by which time every source withheld.

The applier now names each shard's first delta, and passes the exact set of late shards with each commit. That replaces both the grace
period and the starvation detector's estimate. A shard is ready only if a comparison after the pass finds nothing but late deltas.

Reading this code also showed that a late delta was stored only with the next version, so never once the origin had stopped.

When all mirrors had missed the last versions of an origin without a majority, they took 56 to 69 s to catch up. Each of 16 shards made the later
ones wait 4 s for a source. Now only the first does, and five runs took 20 to 26 s.

## A day offline at two sizes

| Release | Records | Cores | Edits/s | Slowest first answer | Bytes against the changed records | Lookups' p99 |
|---|--:|---|--:|--:|--:|--:|
| 0.2.0 | 1,000,000 | 32, nearly idle | 300 | 3.9 s | 0.40x | 149 ms |
| 0.3.0 | 200,000 | 8 of a busy machine | 100 | 6.4 s | 0.40x | 282 ms |
| 0.4.0 | 200,000 | 8 of a busy machine; mirrors shed requests | 300 | 11.3 s | 0.40x | 909 ms |

## Timeouts that added up

After an origin restart without a majority, every holder lacks the same deltas, and only the origin has the records. Catching up took 20 to
26 s, but once 101 s on a saturated machine. We had blamed the load. With 8 full mirrors and 5 origin nodes on 3 cores, each mirror's
status showed shards becoming ready in lockstep, 10 in 58 s. A shard's 8 s timeout began only when its turn came. On an idle machine, polls of
unready holders end at once, so all turns come in the first pass. On a slow one a poll is always running, and the first shard keeps the turn.

A timeout that has expired now counts for the following shards: 12 shards in 30 s. The remainder was a second timeout, after mirrors
exchanged what each had fetched from the origin. That no longer counts as progress while no holder is ready, except in a new fleet. The first
version never cleared the expired timeout, so every later repair would have gone to the origin without waiting; review found that.

## The rules of steps, sources and saved state, at `7a349fac`

| Cause | How it becomes a differing bucket |
|---|---|
| Empty disk, time offline, crash | Each start, and each gap in the feed, brings the top tree and directory up to date |
| Missed delta | Sync has skipped the delta. A ready shard is not repaired while a delta is merely late |
| Changed quota or assignment | A new shard's buckets are empty. A removed shard's records are deleted |
| Bit rot | The store checks every read, and a scrub reads every record once a day. Damaged files are dropped with their buckets, while versions continue |
| Store is too corrupt to open, or has another format or `bucket_bits` | It is replaced by an empty one |
| Store cannot be written, as on a full disk | Versions are still published, with the directory in memory; the unwritten buckets differ. A store that cannot be opened at the start counts as empty until it can |

3. **Buckets,** shard by shard; the next shard starts as soon as all steps of the earlier ones have. A step covers up to 256 buckets from a random position, or a key interval of up to 4,096 local
   records of a large bucket. The mirror sends fingerprints of what it has, and receives a proof that
   contains only the other records. For an interval of more than 24 records, it first asks which subtrees
   of up to 128, then 8, records match, and sends single records' fingerprints only for the rest.
   A bucket that exceeds one step is divided into up to 16 key intervals, which are repaired in parallel.

A shard is **ready**, and advertised in `/v1/shards`, once a pass has left no difference but late deltas. It stops being ready if
more than 1% of its buckets need repair.

Steps go to the least loaded of up to four ready holders, own region first. A source gets two steps at a time; each verified
step of at least 128 KiB adds one, and any other outcome halves the number. Requests have size
limits and deadlines of 3 to 9 s, and faulty sources get the same exclusions as in
forwarding. If all four are busy, further ones are used, except those that had a slow step in the last minute.

While fewer than four are ready, or all are busy, a mirror also uses **unready holders**: up to eight in its region and
three elsewhere. Such a step first asks which buckets the source lacks. So the holders of a new fleet supply each other.

| The origin supplies | When |
|---|---|
| A whole shard | The mirror had no older copy and no holder was ready when the repair began, and the mirror is its region's first reachable holder in an order that all share, the **rank**. Steps beyond four go to the origin only if no mirror takes them |
| The last 1/1,024 of a shard's buckets | The same, at any rank. These are the largest buckets, which mirrors pass on only whole |
| Half of the steps, until mirrors make progress again | The origin is due: no progress for 8 s plus 0.5 s per rank |

**Progress** is 256 KiB of verified steps with mirrors, so an occasional small step does not restart that timeout.
All shards share it. Once it has expired, a returning mirror uses the origin until a holder is ready.

A top tree can be passed on only when it is complete. While no known mirror has it, a mirror waits for its turn among the
reachable mirrors that are also waiting, and so not at all if it is alone.

A node serves one repair request per processor at a time, at most four, even when its root has expired. Waiting clients take turns,
and a request that has not started within 1 s gets 503. Buckets are in its lowest
traffic class, which keeps a share under overload. The top tree and directory rank with clients' lookups, because a returning
mirror needs them before it can take any load.

Twice a second, a mirror saves its served root and that version's top tree in `top-tree` in its data directory, so a
restart fetches only the hashes that changed. Appends are not fsynced, so a power loss can drop the last versions.
The mirror uses the last record whose hashes yield its root, and ignores a file without one. The file is rewritten once its records exceed the bucket hashes, but at 8 MiB at the earliest and 64 MiB at the latest.
A rewrite overwrites the file's blocks, so a full disk does not damage it, unless the file system is copy-on-write.
It drops the records only after the bucket hashes include their changes and are fsynced, so a kill or a power loss leaves a saved version.

It also saves its newest applied manifest, by overwriting the start of `manifest`. If the origin
is lost, no root follows that manifest, and a restore needs it for the last acknowledged writes. While no version has a root,
as just after a key recovery, that manifest also goes into `top-tree`.

For a shard whose deltas are late, the file also has the newest version that equals the stored shard, because a restore may be able to complete no later one.
A restarted mirror publishes the saved versions again. If it finds a peer, it publishes only those within 32 versions of the peer's.
Otherwise, if a saved version is fresh, it forwards lookups to the holders in its stored directory.

Before a commit makes a full mirror's store incomplete, the mirror creates `undo-log` in its data directory, and appends each record that
it replaces from then on. After a restart, it answers repair requests for its last complete version by undoing a bucket's entries in memory, if that yields
the signed hash. Lookups never read the file. It is not fsynced, so a power loss can make it useless. A version that has all its deltas, but takes several commits, is not logged.

The file is deleted:

- when the store is complete again, or drops a shard;
- when its version is 23 hours old, or a later one requests a purge. Until then, the mirror reports no later version as purged;
- at 64 MiB or 1/32 of the disk quota, or once 85% of the quota is reserved without the page file;
- when it cannot be written, or does not yield its manifest's data root at the start.

A bucket is not served if:

- its entries, with 384 bytes more for each, exceed 16 MiB. That is about 11,000 removed or overwritten values of 1,000 bytes;
- its reverted records and twice its loaded pages exceed 48 MiB. Scattered edits load most pages, so the company's size decides: with every 20th review deleted,
  80,000 reviews of 150 bytes fit, and 200,000 do not. Only one request at a time may exceed 16 MiB, and the others that need as much wait.

A restore then needs another source for that bucket, and the mirror logs `Cannot serve version` at the first such request.

- A source can slow a step down to its deadline while sending valid data. It then occupies an equal share of
  the steps at most, unless the other sources are at their limits.
- Faulty holders can slow a mirror to 256 KiB per 8 s until it finds a fast one; it tries four more every 15 s. It forwards lookups meanwhile.
- A large bucket is passed on only when it is complete.
- The progress inside a large bucket is kept in memory. After a restart the copied part is compared again,
  but not transferred again.
- A mirror that serves its saved root lacks the buckets that changed in the two or so versions which it had stored beyond that root.
  After a power loss, the store and the root can differ by all versions that the kernel had not written back.
  It serves no root after a peer has shown it a manifest, until it has that version's top tree.
- A restart keeps one state of each shard, and a partial mirror stores each delta when it arrives. So if the origin is lost while no holder has some delta of a version, and
  every holder of another shard has stored that version and restarts, a restore may be able to complete no version since the backup.
- While its store cannot be opened, a mirror forwards every lookup, and serves no directory pages.
- To start on a read-only disk, a mirror needs the `lock` file of an earlier start.

## Measurements of release 0.4.0 and later

### A day offline

`finchpost bench repair` starts a fleet with TLS, emulated round trips, 20% of the mirrors offline and 10% of
the rest faulty. It stops another fifth of the fleet, writes 0.43 edits per record (a day at full size), and
restarts those mirrors together under read and write load. Most restart inside a running JVM, so times exclude
its start-up. Bytes are request and response bodies, top tree and directory included.

```
./finchpost bench repair --origins 3 --mirrors 50 --regions 2 --mirror-coverage 0.25 --records 200000 \
  --rate 100 --edit-rate 300 --warmup 40 --duration 50 --offline 150 --seed 1
```

It takes 6 minutes. Each mirror holds a quarter of the data, and uplinks are not capped.
The figures are from two runs on 8 cores of a busy machine, whose load average reached 120. The twin's root must expire first, so its row is from an earlier run with
`--offline 290`, 12 full mirrors and 5,000 records.

| | Target | Measured |
|---|---|---|
| Returning mirrors; bytes moved by each | | 10; 7.7 to 7.8 MB |
| Wrong answers; answers from old data | 0 | 0; 0 |
| Successful lookups; their p99 wait | 99.99% | All 10,166; 4.3 to 4.9 s |
| First fresh answer, median and slowest | 30 s | 4 to 19 s, **29 to 31 s** |
| Repair complete, median and slowest | | 52 to 60 s, 55 to 62 s |
| Bytes against the changed records | 1.2x | 0.42 to 0.43x |
| ... against the same records in zstd | | 1.16 to 1.18x |
| Origin's share of those bytes | 1% | **9%** |
| Twin with the expired root, asked by a new client with a correct clock, and with one a day slow | Rejected | Rejected by both |

The 30 s target is missed when mirrors lack processor time: at a load average above 130, the slowest took 40 s.

This dataset is 1/300 of the full size. Projection for a small mirror at full size: 42 MB for the
top tree, about 9 s at 40 Mbit/s, before its first answer; then about 0.6 GB of records.

### Shorter outages

`experiments/repair-granularity/run 128,8`, with 233,472 records:

| Edits per record | Outage at full size | Bytes against the changed records |
|---|---|---|
| 0.001 | 3 minutes | 1.03x |
| 0.02 | 1 hour | 0.60x |
| 0.43 | 1 day | 0.40x |

### An empty disk

One shard of 60M records, 2.2 GB on the wire, takes 507 CPU-seconds, in one run on a busy machine. On one core, that exceeds the 450 s of a 40 Mbit/s link. [Two fifths are compaction](seeding.md).

`experiments/seeding/run-shard DIRECTORY FILE` starts 16 empty holders of one shard of 2M records (91 MB on the wire, a third of it in
one busy bucket), in two regions, behind 40 Mbit/s uplinks. In one run at load average 15 to 29, all were ready after 27 to 42 s.
They received 32 Mbit/s each until only the largest buckets remained. The origin sent 5.5 copies.
