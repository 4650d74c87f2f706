# Partial mirrors: cache and forwarding

## Problem

A mirror with an 8 GiB disk holds a sixteenth of the data but must answer every query, with a warm client's
p99 under 100 ms. With round trips of 30 ms, a forwarded lookup takes 60 ms, and one that needs a hedge
takes about 95 ms. So the first holder asked has to be good 99 times in 100, although 28% of the listed
holders are offline or faulty.

## Matching by hash

Versions, snapshots, cache entries and peers' answers are all matched by bucket hash, not by version number.
That one choice removed the special cases: a late delta, an unfinished repair, a peer that is one version
behind and a day-old disk are each a hit or a miss. It has one trap. A day-old bucket's hash is public, so
`/v1/section` would have served removed records to anyone who named it; the hash must also be in a recent version.

## The cached path

`experiments/lookup-cost/LookupCost.java` calls the handler without HTTP: Zipf lookups of 50,000 cached
pages under a top tree of 2^20 buckets, with a new version of 300 edits every 50,000 lookups.

```
java @cli/jvm.options -XX:+UseSerialGC -Xmx1500m -Xmn32m -cp cli/target/finchpost.jar:protocol/target/test-classes \
  experiments/lookup-cost/LookupCost.java STORE_DIRECTORY
```

Thread CPU time on a shared 32-core machine at load averages of 15 to 50. The first two rows alternated in
three runs of three rounds; the others are one run of three rounds.

| Change, each on top of the last | µs per lookup | Bytes allocated |
|---|---|---|
| Cached section, found by the URL's `q` text; path read from the top tree | 9.3 to 10.3 | 6,700 |
| Keep the path's lowest six levels in the entry, valid while their ancestor's hash is unchanged | 4.7 to 6.8 | 4,300 |
| Keep the whole answer from an entry's second request within a version | 3.7 to 4.1 | 1,700 |
| `Hash` reads and writes through a `VarHandle` instead of a `ByteBuffer` | 3.1 to 3.3 | 1,100 |

Wrong guess: copying 20 hashes looked free beside 15 to 20 µs of TLS and HTTP. It was a third as much again,
because the lower levels of a full-size tree miss the CPU caches and two of them are recomputed on each read.
The third row helps only near saturation, which is the only time that it matters. The later
[section cache](section-cache.md) gave up the second and third rows for a higher hit ratio.

A miss costs far more. For a full page of 13.7 KB on the wire:

| Stage | µs |
|---|---|
| Read and prove, from the page cache | 200 |
| Encode and compress, zstd level 3 | 255 |
| Verify, at a forwarding mirror | 104 |

At 134 lookups a second that is under 8% of a core, while the uplink is the limit, so the compression level
stays. A forwarding mirror relays the holder's frame and does not compress again.

## Finding good holders

- Probes cannot show honesty, since a liar answers them correctly. So a holder is raced with another until it
  has returned two verified sections, and losing requests are not cancelled. A fault then costs bytes, not a
  client's time.
- **Hedging without a budget collapses.** In a run with 60 mirrors at a load average of 80 to 130 on 32 cores,
  0.03% of lookups succeeded and clients made 64 attempts per lookup. Forwarding could multiply each again by
  eight, and its timeouts then penalised every honest holder. Hedges now have a budget, and penalised holders
  remain a last resort. The clients gained a budget at the same time, so the gain of this one alone is unmeasured.
- **The budget also blocked the last resort.** With 90% of the holders silent, a forward ran out of tokens and failed without asking the
  origin, or spent six timeouts first. Unless a holder has said that it is busy, one origin node is now asked at 750 ms, without a token.
- **Searching for ready holders in the background was quadratic.** In a new fleet nobody is ready, so every
  mirror connected to every candidate; 400 mirrors held about 225 sockets each. The background now keeps the first
  three reachable candidates, ready or not, probes once a minute instead of four times, and searches further only on demand.
- One pause inflated a nearby node's latency estimate, and with no further traffic nothing would correct it.
  A sample now counts as at most twice the estimate, and one below two thirds of it replaces it.

## Time relay

Waiting for the previous batch, or for a timer, would add to the wait of exactly the clients that set the p99.
A token bucket adds nothing below its rate and bounds the origin's load above it. The rate is a fleet-wide
20,000 batches a second divided by the number of mirrors: 14 each at 1,400 mirrors, against an expected 2.7 new
clients a second.

## Versions and forwarding, at `7a349fac`

`Replica` keeps up to 32 versions' top trees and store snapshots, within a share of the heap. A version is **published** when its
data is applied, which makes it readable by other nodes, and **activated** when its signed root arrives,
which makes it readable by clients. A lookup pins the newest active version.

A full mirror prefers the newest active version that is **complete** in its store, if `min_version` allows it, and reports
that one in `/v1/root`. So late deltas can make its answers older, but it needs no other node for them.
A version is served for at most 25 s after a later one was activated. After a gap, that time counts from the older version's timestamp.
The one exception is a lookup that no later version can answer: a full mirror gives it the last complete version, until that expires.

For a restore, a full mirror keeps its last complete version beyond the window, and a partial mirror the manifest and top tree of its most outdated shard. Only repair requests can read it.
A purge, a store failure or the heap budget releases it, and so does a restart after which the mirror follows a peer.
Once a full mirror has stored later changes of only some buckets, an undo log keeps that version through restarts, within its limits.
A partial mirror keeps only the newest stored state of each shard. So after a loss of the origin, restore before you restart mirrors.

| Situation | Response |
|---|---|
| No root, or the root is 300 s old by the wall clock or by the time since publication | 429 |
| Behind `min_version`, and the request has no `root` | 409 at once |
| Behind, and `root` is valid for a published version | That version is activated and served |
| Behind, and `root` is valid for one of the next two versions | Waits up to 200 ms for it, then 409 |
| `root` is forged, or has a second signature line | 400 |
| No source has a bucket of the pinned version | The newest older version, down to `min_version`, that is within those 25 s, and in which that bucket differs and can be had; otherwise a full mirror's last complete version, if fresh and allowed; otherwise 429 |

### Memory

What a node retains of recent versions is bounded in bytes, so a high write rate shortens its history. A mirror then lags or repairs.

| Retained | Bound |
|---|---|
| Top trees besides the newest | 30% of the heap, counting shared nodes once. The active version goes first, then the newest complete one, then those that await roots. A served version goes after those once it is 25 s old and a later root is known. All others get at most 12.5% |
| Feed payloads | 32 MiB on a mirror |
| A mirror's open transaction | 8,192 mutations, or a sixteenth of the heap. A larger delta takes several commits |
| Keys that repair must skip | 524,288 fingerprints. A repair step that began before the oldest is repeated |

**Choosing holders.** A mirror orders each shard's assigned mirrors by weighted rendezvous hashing, own
region first. It keeps three holders per shard connected, by requesting `/v1/shards` every 45 s, and more often after a change or a failure of its own.
Each second, it sends two such background probes, plus one for each that has just found a ready holder, up to 16.
It uses other regions when its own has fewer than two. It tries the first eight candidates and, while
none is usable, four more every 15 s (every 0.5 s without the origin).
A request goes to a random one of those whose latency is within a third of the best.

**Hedging.** The next holder is asked when the current one fails, or passes its smoothed latency by three
deviations (at least 5 ms). A holder that has not just returned two verified, timely sections is raced
with another from the start. Losing requests run to their end, at most 2 s, so that faults are found
without a client waiting. Up to six mirrors are asked, then a shield, then up to two origin nodes, then excluded holders.
While no origin node is ready, up to 24 candidates are asked, unready ones last. If all fail, the search moves on by four,
and unreachable nodes are probed again within 4 s.
So that overload is not multiplied, hedges and all requests after a 429 or 503 have a budget: a quarter of the first
requests, plus ten a second.
