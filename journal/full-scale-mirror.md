# One small mirror at 60M records

## Problem

The [page file's](page-file.md) local share was a projection, and so was the holders' CPU time. The
[manual](../docs/performance/small-mirror.md) has the current figures. This entry has the two earlier passes, one run per row, at load
averages of 30 to 50 on 32 cores.

Fifteen real holders would have needed another 50 GB of disk. So a patch lets the origin answer batches in their place, and `HolderLoad`
sends the mirror what they would ask. Its sections came to 1.87 Mbit/s, against 1.61 that the mirror fetched, so it overstates the uplink a little.

## Passes

| Pass | Shares of peak | Local | Sent, Mbit/s | CPU | p99, ms | `RssAnon`, MiB |
|---|---|---|---|---|---|---|
| 1: `efbc9284`, directly after the warm-up, link not limited | 1 | 73.5% | 14.7 | 45% | 14 | 501 |
| The same, with the profiler | 2.8 | 72.9% | 39.0 | 76% | 66 | 543 |
| 2: `4ac834f6`, restarted, link of 40 Mbit/s; the first minute | 1 | 69.8% | 14.7 | 59% | 22 | 480 |
| The next three minutes | 1 | 71.4% | 14.6 | 40% | 21 | 502 |
| | 2.5 | 71.1% | 35.2 | 54% | 323 | 514 |
| With the profiler | 2.6 | 71.7% | 36.8 | 67% | 422 | 540 |
| 10% of the requests for sections failed | 2.8 | 70.7% | 38.4 | 60% | 1,024 | 499 |

The local share was above 65% from 500,000 lookups at the latest, so the alternative of a stream of all edits was not built.

| Share of the Java threads' CPU samples | Pass 1, 2.8 shares | Pass 2, 2.6 shares |
|---|---|---|
| Storing refreshed sections | 28.9% | 16.5% |
| Compression, wherever it is called | 26.4% | 16.5% |
| Sections of its own shard | 14.0% | 16.0% |
| Loading forwarded sections from the file, mostly by applying differences and compressing | 10.1% | 14.0% |
| **Computing 195 differences a second for other mirrors** | 3.2% | 4.2% |

## Decisions

- **A holder computes each difference for each requester.** That takes under 3% of the core, or about 135 µs each. It follows the edit rate and not the fleet's size,
  since a mirror serves as many as it requests. The section is built once and cached anyway. Sharing the rest would need unsalted fingerprints, for
  which an author could search a collision, or old versions on the holder.
- **A rebuilt section is compressed only for a client.** A refresh compressed it, and decompressed it twice to verify and store it. That is the first row's gain.
- **After a restart, every stored key counts as read once.** Read counts are not stored, so only keys that had been read again were refreshed.
  The mirror now refreshes 178 sections a second in its first minute, against 176 before the restart. The local share was still two points lower for nine minutes; we did not isolate why.
- **Batches are shed before lookups**, at a load level of 0.4 instead of 1. A shed batch costs a later round trip at most. No run above reached that level, so only a test shows it.

## Wrong guesses

- Pass 1 seemed to meet 2.8 shares, at 39 Mbit/s. Like the model, that count omits packet headers. With them the link is full at 38.4 Mbit/s, and its queue sets the p99 well before that.
- For the same reason, `uplink_mbps` at the line rate never sheds: the link queues first.
- We expected the local share to survive restarts. It was 73.5%, 71.4% after the first, and 70.0% after the second (65.1% in its first minute). Edits had continued without reads
  before each stop, which leaves entries outdated, and lost read counts delay admission to a full file. A file that is past its first filling may also simply hit less. A run of hours would separate these.

## Not tried

- At one share, the limit of two refreshes per repeated read allows 178 a second, of about 200 that are due. A higher limit also raises the CPU time in an edit burst.
- The heap grows to all its 256 MiB, for 115 MiB of live objects. A smaller one would meet the memory target, with more full collections. They take 250 ms, and come about once a minute already.

## Where the time goes, with derived records

A third pass imported all 60M records with their rating indexes: 49.8 GB. One run per row, on a 32-core machine at a load average of 40 to 90. The limits are calculated.

**Import,** with 6 workers, and the generator on 3 more processors. Shares are of the workers' time, from the scheduler's counters.

| Phase | Half; 90%; all of the records, s | Limit, s | Computing | Waiting for a processor | Other waiting |
|---|---|---|--:|--:|---|
| Parse, sort, spill 84 GB | 270; 461; 514 | 61 | 44% | 6% | 50%, for input: the generator used 2.6 of its 3 processors |
| Check each company | All: 91 | 12 | 87% | 4% | 9%, disk and collector |
| Merge, index, hash, write | 173; 285; 314 | 115 | 87% | 5% | 8%, disk and collector |
| All | **924** (target 1,800) | 188 | | | |

The limits divide by 6: parsing and hashing at 1 and 1.5 GB/s, decompression at 1.2 GB/s, and zstd at 300 MB/s for spills and 150 MB/s for the store's small blocks. There is no long tail: all workers were busy until 8 s before the end.
The import is five times its limit and half of its target, and happens once, so it was left alone.

**Seeding** a shard of 2.2 GB: half of the buckets after 97 s, 90% after 244 s and all after 302 s, on 1.4 processors. The tail is probably the largest buckets and the growing compactions. On a small mirror, the link's limit is
450 s. That run skipped the write-ahead log and took 426 CPU-seconds. The product keeps the log, and its 507 exceed the limit. [seeding.md](seeding.md) divides them.

**Lookups** at 134 a second on one core, with the page cache held at 3.25 GiB for 5.9 GB of files. The origin stood in for the other holders, on loopback without a link limit.

| Run | Local | p50; p99, ms | Core | `RssAnon`, MiB | Writes, GB/day |
|---|--:|---|--:|--:|--:|
| Two mirrors at once, browsers, empty page files, no holder's load, 110 s | 47% | 8.6; 46 | 48% | 377, 389 | 66, 70 |
| One, browsers, a page file that is full of other queries, 300 s | 33 to 45% | 9.3; **2,214** | 51% | 456 | 24 to 43 |
| One, Java clients, warm page file, 180 s | 66, then **69%** | 5.9; 63 | 50% | 447 | 28 to 32 |

No lookup of these 93,873 failed or was wrong. In the third run the disk threads used 44 CPU-seconds, the event loop 28, the collector 9 and applying versions 8. The event loop also waited 41 s for the core, behind the others,
and the disk read only 1.8 MB/s. **So the mirror waits for its own core, not for its disk.** Against the 60 ms of a forwarded lookup's round trips, that adds a tenth at the median, and doubles them at the p99. The warm-up had reached 73%; a minute without reads then left outdated entries, which were still being replaced.

The second run was a mistake: the warm-up had used the Java clients' query, and the browsers' has another key. It shows what a changed query costs a fleet. Its p99 is one stall of a few seconds, in which the mirror refused
lookups for "too many pending section loads". The origin's write p99 was 5 to 10 s in all three runs. It shared saturated cores and a disk with other work, but the cause of neither was established.

## Method of the published run

Commit `8a3c5180`, one run, on a busy 32-core virtual machine: 300 s at one share, and 60 s at each higher load. The 73.5% is from 90 s at
`efbc9284`.

- The page file of 2.9 GB was warmed by 1.4M lookups at **1,800 a second**, which take three hours at peak. It had not yet been rewritten once.
- One origin node stands in for the holders of the other 15 shards, with a patch that lets it answer refresh batches.
- `HolderLoad` adds a holder's work: 28 section requests per 100 lookups, and 195 differences a second. The mirror relays no feed, which would add about 0.2 Mbit/s.
- TLS runs on loopback with an MTU of 1,500, **without delay or loss**. `tc htb` limits the mirror's listening port to 40 Mbit/s.
- All files were in the page cache; `limit_page_cache.py` limits it.

```sh
git apply experiments/full-scale-mirror/origin-batches.patch
records=(--records 60000000)
finchpost cluster up --directory DIR --detach --tls --origins 1 --mirrors 1 --mirror-coverage 0.0625 \
  --import <(finchpost generate "${records[@]}")
finchpost cluster kill --directory DIR mirror-0     # then set disk_quota_bytes, and after the warm-up uplink_mbps
taskset -c 0 finchpost mirror run --config DIR/mirror-0/mirror.json &     # on four cores for the warm-up
finchpost load write --config DIR/admin.json "${records[@]}" --warmup 0 --duration 330 --output writes &
java -cp tools/cli/target/finchpost.jar experiments/full-scale-mirror/HolderLoad.java MIRROR_URL ORIGIN_URL DIR/ca.pem 60000000 SHARD 37 13 322 &
python3 experiments/full-scale-mirror/sample.py MIRROR_URL DIR/ca.pem MIRROR_PID 300 &
finchpost load read --config DIR/client.json "${records[@]}" --rate 134 --clients 268 --warmup 15 --duration 300 --output reads
```

It answered 70.0% locally, with a p99 of 28 ms at one share, 164 ms at 2.3 and 419 ms at 2.5. It used 42 to 57% of its core, and 488 to 524 MiB.
