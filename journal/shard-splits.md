# Shard splits

## Problem

Capacity is computed from the largest shard, so at 6.4 GB per shard every 8 GiB mirror would have lost its only shard at once.
And a small first import fixed `bucket_bits` for ever; it now follows `expected_record_count`.

## Crossing a split in the feed

Only the last option was built.

| Option | Cost |
|---|---|
| Restart the chain at the split | Every node discards its retained payloads at once, so whoever is one version behind needs repair |
| New topic numbers for each shard count | A second wire format, and translation for mirrors of 0.4.0 |
| A topic means the shard of the payload's own version | No wire change. A mirror tracks which versions of each topic it needs |

## When to split

The trigger is an origin setting, not the smallest declared quota, because a mirror could then force an irreversible step.
Outdated mirrors are counted by operator, so that one volunteer with many mirrors cannot block a split.

Halves fill a quota better: a mirror with room for 1.9 shards has room for 3 halves. Filling it would have started a download on
most mirrors, so a running mirror now gains shards only if twice as many fit.

## Measurements

Wrong guess: that the store's size estimate would do. It included memtables, which hold every overwritten page uncompressed.
In the first run (4,000 records, 24 mirrors, 25 s) the origin went from 2 to 128 shards and left some without a holder. All 1,285
lookups succeeded and no byte was repaired. The origin now counts flushed files only. Uncompacted files still count, so a large
burst of overwrites can bring a split forward.

A company is never divided, so the largest one bounds how small the largest shard can become.

**Fourfold growth with coverage is not shown.** One run of `bench growth --records 20000 --duration 180` (32 mirrors on loopback, quotas
declared but not enforced, and 20 purges added to force flushes) went from 2 to 64 shards, where 8 or 16 were expected. All 36,372 lookups
were right (p99 70 ms), and no client asked the origin. The origin sent 2.8 copies of the feed and no repair data; mirrors sent each other
3.1 MB of it. But at some time a shard had no holder, and a mirror no shard. The cause is not known: the largest company and uncompacted
files are candidates. With 1,500 records and 20 s, no split happened at all.

**Tenfold growth gives right answers, but coverage is still not shown.** One run of `bench growth --records 4000 --mirrors 50 --rate 30 --duration 210`, with 20% of the mirrors offline and 10% of the rest faulty, went from 2 to 64 shards in
64 buckets. All 97,440 edits were acknowledged, all 6,372 lookups were right, and the origin sent 6.7 copies of the feed. But its four cores were saturated: the p99 was 6.3 s, and 64% of the lookups reached the origin. At some time a shard had no honest
holder, and a mirror no shard. At this size the largest company probably exceeds a whole quota of 4 MB; that was not checked.

**Tenfold growth with coverage,** on 32 idle cores: one run of `bench growth --records 30000 --mirrors 100 --rate 200 --duration 330` at `3f2abbd9`, with the same faults, 57 records per bucket at the start, and 2,200 edits/s.

| | |
|---|---|
| Shards | From 2 to 64 |
| Edits; lookups | All 729,960 acknowledged, p99 1.2 s; all 65,834 right, and none asked the origin |
| Lookups' p99 on loopback; of the worst 10 s | 92; 274 ms |
| Fewest honest mirrors to which a shard was assigned; fewest shards of a mirror | 1; 1 |
| The origin's feed; its share of 78 MB of repair | 5.8 copies; 7% |

That is 1/2,000 of the real data, with quotas that are declared but not enforced. One holder is no margin: 72 honest mirrors shared 64 shards, where a real fleet has about a thousand.

## When a split starts, at `7a349fac`

When a shard exceeds `max_shard_bytes` for three audit intervals, the origin doubles the number of shards, up to 512. Each mirror keeps both
halves and downloads nothing; it gives one up when they outgrow its quota. A split cannot be undone.
Over 128 shards need log format 5, and count mirrors of 0.6.0 as outdated.

Overwritten and deleted data does not count. An origin node scans its store for the live size once a shard's files exceed the limit or would cost a
mirror a shard, which takes one core. It then scans each 1/512 of the key space again when a sixteenth of it has changed, with a tenth of one.
The leader also scans the shards concerned again before it requests a split or reduces a mirror's assignment.
An enrolment does not wait for a first scan, so a new mirror can get too few shards. The leader scans once a partial mirror is online,
and adds shards if the mirror can then hold all of them, or twice as much. A lower quota can likewise take effect only after the leader's scan;
the mirror drops shards by itself meanwhile.

No split divides a company. A shard therefore causes one only if it has over half of `max_shard_bytes` outside its largest 1/512 of
the key space. A shard that one company keeps above the limit goes to the mirrors whose quota it fits.

```
finchpost admin shards status        # sizes, what a split waits for, and whom to contact
finchpost admin shards split 32      # --force does not wait for mirrors
finchpost admin shards cancel-split
```

Every origin node must run this release. An online mirror is **outdated** until it confirms that it follows splits.

| Outdated mirrors | The split happens |
|---|---|
| None | Within one audit interval |
| Of one operator, or of at most a quarter of the operators | 3 days after the request |
| Any | When the largest shard reaches 1.4 times `max_shard_bytes`, just before small mirrors would lose it |

The gauges are `finchpost_origin_shards`, `finchpost_origin_split_pending` and `finchpost_origin_shard_size_ratio`.
A restore keeps the shards of the version that it recovers, and drops a pending request.
