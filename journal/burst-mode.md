# Deleting burst mode

**Problem.** From about 17,000 edits/s, an origin node let several versions share one background commit, without RocksDB's write-ahead log
([write-throughput](write-throughput.md)). That served a target of twice etcd's rate, which was withdrawn: the product needs 300 edits/s, and 3,000
after growth. The mode cost a second durability protocol, a second set of compaction options, versions whose roots were never released, and a
known issue: reads could lack 5 s of acknowledged writes instead of 2 s.

**Decision.** Each version is one logged commit. What only served bursts went with them: the background write and the reads through it, the entry
prefetcher and its Bloom filter of ids, and the zstd fragments that were joined into deltas. That is 1,500 lines with their tests.
`experiments/burst-mode` restores them.

**Cost.** Three nodes and the generator shared an idle 32-core machine, with default JVM options. Each run wrote 1M edits; the commits alternated.

```sh
./finchpost bench write --runs 1 --edits 1000000 --latency-seconds 0 --etcd-load
```

| | Edits/s, three runs | CPU per edit on three nodes, µs | Disk writes per edit, KB |
|---|---|---|---|
| With burst mode (`d091e451`) | 82,400; 123,400; 122,900 | 138 to 201 | 3.6 to 3.8 |
| Without (`cdf5c168`) | 41,700; 46,100; 49,700 | 282 to 336 | 21 to 23 |

The peak falls to 37%, and stays 15 times above the growth target. The disk writes rise sixfold at the peak, since every version now rewrites its pages and
logs them. Below 17,000 edits/s the commits are the same as before. The parts were not measured one by one here; the older entry has what each gained.

**Compatibility.**

- The 16 MiB seal is part of the log format, and stays. The pinned manifest of a log with full versions is unchanged.
- Entries that 0.4.0 to 0.6.0 divided by shard still decode. New large entries use the compressed list of 0.3.0, which 0.6.0 reads. Keeping the sharded form with
  ordinary zstd frames would have been wrong in a mixed cluster: a node of 0.6.0 joins those fragments, which needs frames without initial repeat offsets.
- Stores can have blob files from earlier bursts. Compaction still moves them into table files, so a purge still erases their values.
