# Filters with proofs

## The problem

Finding twenty one-star reviews of a well-rated company took 35 pages. A star index that a writer kept by hand verified, but still named a review after its takedown,
because nothing tied the two records together. So the origin has to derive the index, in the review's own version. [docs/guides/filters.md](../docs/guides/filters.md) has the result, and
[its costs](../docs/performance/filters.md).

The budgets were two round trips for a company of any size, 15% of the store, 3% of the main lookup's bytes, and a peak of 20,000 edits/s.

## The roofline

The store has 790 bytes per record, so 15% is 118. An entry with an empty value costs about 66: a leaf of 22, a branch of 40 and its share of a page's header. Nine records in ten are reviews.

| Layout (calculated unless noted) | Bytes per record | Round trips | |
|---|---|---|---|
| Three entries per review: rating, language, both | 178 (23%) | 2 | Over the budget |
| One entry, by rating and then language | 59 (8%) | 3 | A rating filter must first learn the languages |
| Two entries; a language filter merges six ranges | 119 (15%) | 2 | At most 21 reviews a page, and six times the index bytes |
| Chunks of ids, split by a hash of the id | About 40 (5%) | 2 | A chunk's size has no bound, so chosen ids could exceed a value's limit inside the state machine |
| **Three entries, only for companies that fill a page** | **107 (14%)** | 2 | Chosen; measured in the performance page |

Chunks that split by size, as in a B-tree, would be bounded and the smallest. They were not built: their bytes depend on the order of edits, so neither the property test nor the
history checker could recompute a root from the reviews alone.

## Small companies have no index

In the generated data, 95% of the companies and 40% of the reviews are in companies with under 20 reviews. One range returns all of such a company's reviews, so an index proves nothing more.
Leaving it out also keeps a mirror's fastest path: it rebuilds a small partition from its values alone, which one short derived record would have disabled, also on mirrors of 0.6.0.
And these companies can be filtered before the backfill reaches them.

The price is that both clients parse ratings exactly as the origin does. Shared vectors check that, and at once found a difference: Jackson rejects an escaped lone surrogate in a
member's name, and `JSON.parse` accepts it. The parser's limits on depth and length are lifted for the same reason, and because a library's default must not decide a signed byte.

The first threshold was "over 20 reviews". A company with exactly 20 then had a cursor and no summary, like one that awaits the backfill, and the extension would have needed two more round trips to
tell them apart. With "fills a first page", the main lookup plus one point has the histogram of every company.

A company keeps its index when it shrinks. Otherwise one review's deletion and return would rewrite 60 entries each time.

## The keys

| Prefix | Effect |
|---|---|
| `index/` | A network may already have such keys, through `--allow-any-key`. It would need a migration, and a refusal in the log |
| 0xFF | No writer can have it, since keys are UTF-8. But it sorts after `score`, and mirrors answer a score from a bucket's outline only while it is the last record |
| **`r` 0xFF** | No writer can have it, and it shares a subtree with `review/`, so the score's proof is unchanged |

Languages are limited to two-letter codes, so that the summary has at most 4,062 counts, or 32 KB. Three letters would allow a summary above the limit of a value.

## Deriving at the seal

Only versions are visible, so the seal derives the records once per company, in parallel, from the previous snapshot and the open transaction. Deriving in each transaction would read a bucket per edit on the apply
thread, which the deferred mutations exist to avoid. Two consequences needed care:

- Within a version, a company whose reviews are all deleted still has its derived records. The guards therefore count only written records.
- One put can give a company its first index of 61 records, so a bulk load in round-robin order could multiply a version's size by 20. A version starts at most 2,000 indexes, and the backfill takes the rest.

A company's backfill position is in its summary, and so in the signed data. A restore from mirrors pairs new records with old metadata; only the cursor over the companies is metadata, and a restore resets it.

The edit rate is the budget that this design strains. A new review with a language changes four paths of the trie instead of one, and the origin rewrites every page on a path, which doubles
its disk writes. Chunked entries, or the mirrors' leaf log on the origin, are the two ways to reduce that; neither was tried.

## Repeating the second query

A first draft allowed eight repetitions. A mirror that holds 300 fresh versions of a busy company could then fail a lookup without lying, by serving one version after the other. The limit is now above that number.
On a link whose round trip exceeds the interval between matching new reviews, a first page can still fail to settle.

## The backfill, at `7a349fac`

An import indexes every company. A network from release 0.6.0 is indexed online, from the moment that it has log format 5: each version
visits companies in key order, for about 2,000 reviews or small companies. That takes a projected 5 hours at 60M records. Edits continue, and keep the indexed part current.
`finchpost_origin_index_backfill_ratio` reaches 1 at the end.

The backfill also runs after a restore, where it normally finds nothing to do. If over 2,000 companies need their first index in one version, it takes the rest.

Mirrors of 0.6.0 store and serve derived records, and clients of 0.6.0 never ask for them. Do not restore such a network with release 0.6.0, which would not maintain them.

## Measurements

All figures are from four cores of a busy machine, against the commit before the [indexes](../docs/guides/filters.md). Generated reviews have no language, so
`experiments/review-languages` has a patch that gives each one, which triples the entries, and the programs for the first two tables.

### Store and main lookup

`MainLookupBytes.java` imports 300,000 generated records with languages, without the value checks, and proves 5,000 reference lookups. Two runs each.

| | Before | With indexes | Change | Budget |
|---|---|---|---|---|
| Store | 240.1 MB | 269.5 MB | 12.2% | 15% |
| Query and section of the main lookup | 9,084 B | 9,110 B | 0.3% | 3% |
| The same with counts, as the extension asks | | 9,214 B | 1.4% | 3% |
| Import | 11.5 and 12.0 s | 13.7 and 14.8 s | 14 to 29% | |

[Aliases and sellers](aliases-and-sellers.md) add one byte to the extension's lookup. An index costs about 200 bytes per review with a language, whatever its length. Reviews much shorter than the generator's 1.3 KB therefore exceed the 15%.

### A filtered first page

`measure-filters.ts` uses the TypeScript library and one mirror on loopback. Times are medians of 21 repeated lookups. Reviews are short, and one in 35 has one star.

| Reviews of the company | Without a filter | One star | One star and a language |
|---|---|---|---|
| 8 | 1 request, 1.1 KB, 25 ms | 2 requests, 2.2 KB, 38 ms | 2 requests, 2.2 KB, 29 ms |
| 300 | 1 request, 1.4 KB, 15 ms | 2 requests, 5.9 KB, 35 ms | 2 requests, 4.0 KB, 28 ms |
| 500,000 | 1 request, 1.8 KB, 18 ms | 2 requests, 10.9 KB, 28 ms | 2 requests, 11.9 KB, 27 ms |

`finchpost lookup --rating 1` also made two requests for the smallest and the largest, and took 7% and 11% longer than without the filter, the JVM's start included.
`finchpost load read --rating N` generates such lookups, and `load report` checks their pages, but not their counts.

### Edits

```sh
finchpost bench write --runs 1 --edits 120000 --latency-seconds 0 --etcd-load --load 32x1000x1 --origin-jvm-options=-Xms3g,-Xmx3g,-XX:+UseParallelGC
```

Three nodes and the writers share the four cores. Two alternating runs.

| | Edits/s | CPU per edit on three nodes, µs | Disk writes per edit, KB |
|---|---|---|---|
| Before | 6,400 and 7,700 | 580 and 480 | 16 and 12 |
| Ratings | 5,300 and 4,400 | 700 and 840 | 19 and 20 |
| Ratings and languages | 3,700 and 5,000 | 1,030 and 760 | 28 and 38 |

The budget is a peak of 20,000 edits/s. With ratings it is [met on an idle machine](../docs/performance/origin.md#peak-edit-rate). With languages that was not measured; scaling by these runs gives
18,000 to 29,000.
