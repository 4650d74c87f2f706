# A shield on several cores

## The problem

A shield must carry 9,400 lookups/s with their handshakes, and no mirror had been measured on more than one core. One core was at 0.57 times nginx, against a target of 0.7.
A code review suspected the hit's copies, the outline's checksum and the SHA-256 of cache keys. [The manual](../docs/performance/mirror.md#several-cores) has the throughput.

## Profile and roofline

async-profiler on one saturated core of a busy machine, with 300,000 records, 90 edits/s and a page file that was still filling; 20 s each, at `49268761`. Shares of the process's CPU time:

| | Reference queries | With 10% full handshakes |
|---|---|---|
| System calls | 18% | 18% |
| Misses, on the disk threads | 24% | 16% |
| ... of which zstd | 6.5% | 4.2% |
| The optimising compiler | 10% | 11% |
| TLS handshakes in BoringSSL | | 10% |
| The lookup handler on the event loop | 11% | 9% |
| ... copying the page and the outline from the mapping | 3.6% | 2.3% |
| ... SHA-256 of cache keys, and of the top tree's last levels | 0.9% | 0.6% |
| ... both checksums | 0.3% | 0.2% |
| Young collections | 2.3% | 3.1% |

From 0.57 to 0.7, a lookup must lose 19% of its time. **The suspects and all collections together are 7%,** and half of that is a copy without which a fault in the mapping ends the process. So none was changed.
The roofline is bare Netty, at 1.1 to 1.3 times nginx on one core. The largest part above it is rebuilding the pages that edits outdate. That cost follows the edit rate, so it matters less with more cores:
91% of the lookups hit on one core, 97% on four and 98% on eight.

## Changes and options

| Option | Result | Kept |
|---|---|---|
| Huge pages and the pooled allocator for a shield, as a mirror has them | One core, one invocation each: 8,900 against 7,100 lookups/s, but 4,800 against 5,700 with handshakes. Not resolved here; [an earlier series](mirror-cpu.md#transport) found a fifth | Yes |
| A mirror's serial collector and heap of 256 MiB | Faster on one core: 9,500 and 7,900. Not tried on more, where one thread would collect for all | No |
| One disk task instead of two for a forwarded section with an outdated entry | One thread hop less on a partial mirror. Not timed; a shield forwards nothing | Yes |
| zstd's fastest strategy with a table of 2^14 entries | 22 to 30% less time for 0 to 3% more bytes, so about 2% of a lookup | No: [bytes are scarcer](lookup-bytes.md) |
| Another TLS provider | Not tried. The handshake's largest part is X25519 in BoringSSL's assembly | |

## Eight cores

With handshakes, eight cores were as little as 65% busy. **We suspected the single acceptor; it was the listen backlog.** More than 128 clients connected at once, and the kernel's dropped SYNs cost each 1 s.
Three alternating invocations on an idle machine, with `--no-peers --warmup 10`; the median of each, and its lowest utilisation:

| Backlog | Thousand lookups/s | Cores busy |
|---|---|---|
| 128 (`beebea46`) | 33.0, 34.8, 45.0 | 66%, 68%, 72% |
| 1,024 (`d3ac7c44`) | 50.3, 40.2, 38.2 | 91%, 90%, 85% |

The utilisation is resolved, but the throughput is not: the ranges overlap. The median of 40,200 is 0.64 of eight times the 7,900 that one core reached earlier, so **the target of 0.8 is still missed.**
A profile of this form on four cores showed no lock and no contended counter. It had the seeding's compaction at 17% and misses at 18%, because no saving of answers for the peers had filled the page file.
nginx itself reached only 0.62, probably because 23 polling client threads share the host's caches and memory with the server. Separating those needs clients on other machines.

## Where one core's time goes

`bench mirror --workloads ZIPF --duration 7`, 1M records, 300 edits/s; the mean of three profiles of 5 s each, with priority on a busy machine. The mirror served 12,500 lookups/s, or 80 µs each, beside nginx's 34 µs.
The limit is bare Netty's 28 µs in the same runs, plus applying the edits; the target allows 49 µs.

| Part | Share | µs | With `AnswerCache` | Limit, µs |
|---|---|---|---|---|
| Kernel, on the event loop | 19.5% | 16 | 20.0% | Together 28 |
| TLS | 9.9% | 8 | 9.1% | |
| Netty, HTTP/2 and admission | 19.3% | 15 | 20.7% | |
| Building an answer from cached entries | 15.2% | 12 | 11.6% | 1, for one copy |
| Misses: zstd | 7.6% | 6 | 8.3% | 0, if only the origin compressed |
| Misses: reading the trie and replaying its log | 6.2% | 5 | 5.2% | 0 |
| Misses: values, outlines, the page file, thread changes | 10.6% | 8 | 10.2% | 0 |
| Applying edits | 4.0% | 3 | 4.3% | 3 |
| Young collections | 3.6% | 3 | 2.6% | 0 |
| Compaction, the compiler and the rest | 4.0% | 3 | 8.1% | 1 |

Admission is 0.2%, so fair queueing did not cause the fall from 0.57 to 0.50 times nginx. One commit gave 0.43 to 0.54 in three invocations, which is more than that difference; 0.6.0 was not run again.

**The largest part that no trade-off protects is building answers.** `AnswerCache` keeps a version's first distinct answers, up to 1/64 of the heap, once the version has had 512. Its own gain is 4.6 points in the profiles, which those runs' throughput did not resolve (0.43 and 0.44 times nginx).
In three alternating invocations with 500,000 records, beside two other benchmarks, the ratio to nginx went from 0.43, 0.44 and 0.54 to 0.49, 0.63 and 0.54, and that to bare Netty from 0.36–0.48 to 0.50–0.58.
The heap reaches its limit sooner: anonymous memory was 482 to 492 MiB, against 427 to 489.

**What stands in the way of 0.7** is that no other part exceeds a tenth, and a lookup must lose about 12% more even on an idle machine. Estimated from the profile, and not built:

| Idea | Gain | Cost |
|---|---|---|
| A new review in a raw block before the old compressed blocks | 4% | 3% more bytes per edited page, and bytes are scarcer |
| Outlines from the trie that the apply thread holds | 2% | Pages would still need the trie |
| Sending from the mapping without a copy | 4% | A fault in the mapping would end the process |
| Encoding the constant response headers once | 1.4% | HPACK state outside Netty |
