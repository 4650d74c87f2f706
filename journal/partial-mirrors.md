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
