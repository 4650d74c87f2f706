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

## Open

With handshakes, eight cores were as little as 65% busy at 36,000 lookups/s, while the same clients got 58,000 from nginx. So something in the mirror is serial. That run was not profiled.
The first suspect is the single listening socket, which one busy event loop accepts from; nginx had one per worker. Four cores already carry a shield's load almost three times over.
