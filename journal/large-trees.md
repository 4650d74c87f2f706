# Ten times the records

## Problem

Three things broke between 60M and 600M records. The top tree took 47 bytes of heap per bucket, so a default mirror ran out of memory at the
2^23 buckets that a network for 600M gets. A network that was created for 60M keeps 2^20 buckets, which then have 57 companies each, beyond the
32 of an outline. And 128 shards of 3.7 GB left a small mirror no margin.

## The top tree

The roofline is 256 MiB of hashes that do not compress, on a mirror that already uses about 490 of its 512 MiB. So they must be in a file, whose
pages the kernel can reclaim. Edits are scattered, and the disk may take 40 GB a day. Only the last row was built; the others are arithmetic for 300 edits/s.

| Layout | Anonymous memory | Writes a day |
|---|---|---|
| Flat, in native memory | 256 MiB more | None |
| Flat, mapped and changed in place, with undo records for older versions | Little | A 4 KiB page per edit: 100 GB |
| A frozen file, and today's nodes for what has changed since | 24 MiB | The whole file per 40,000 changes: 170 GB |
| A log of groups of 8 | 96 MiB of nodes | 7 GB, and a compaction |
| **Blocks of 128 hashes, each with a patch of up to 16 on the heap** | **At most 42 MiB** | **6 GB** |

A block is one page, so a free list suffices and nothing is compacted. Trees are immutable and have no owner, so the garbage collector finds the free
blocks. A dead block holds only about 100 bytes of heap, which would not cause a collection; the file therefore requests one before it grows.

The price is 120 hashes per proof and 127 per changed group, instead of 4 and 7. Trees of up to 2^20 buckets therefore keep their layout.

`experiments/growth/large-tree` imports 8.5M records into 2^23 buckets, so that every group has a block, and overwrites uniformly drawn companies at 3,000 a second, which is
the worst case for the patches. The mirror has its default options and 1/16 of the shards, and gets 134 lookups/s. One run, with the origin, the generators and a build on the same four cores:

| | |
|---|---|
| From an empty disk to the first answer | 48 s |
| `RssAnon` after 1, 2, 3 and 4 minutes | 452, 478, 483 and 487 MiB |
| `RssFile`, which includes the blocks and the page file | 391 MiB |
| `top-tree`; `top-tree-blocks` | 283; 292 MiB |
| Lookups wrong or failed, of 41,508 with those after a restart | 0 |

**Wrong guess: only the tree itself was too large.** The saved tree was read with `readAllBytes`, and is now read in ranges. And a restart read it two or three times, which took 38 s
and left a block file of 518 MiB; it is now read once. The comparison of two groups read each hash by itself, which took a tenth of the mirror's time. Those two changes came after this run.

## Splitting buckets, or keeping them

A split changes every bucket hash: a summary of 64 MiB and more against a limit of 16, every store's pages under new keys, and a new `bucket_bits` that mirrors of 0.6.0 reject.
What it would buy is that an edit outdates fewer forwarded sections. `RegionSimulation` with `records=600e6 edits=3000 file_mb=3000 admit_reads=3`, 40 minutes from an empty file, no limit on refreshes (**simulated**, one run each):

| Buckets | Local | Refreshes/s | Mbit/s | CPU for peers |
|---|---|---|---|---|
| 2^20 | 56.0% | 721 | 20.1 | 33.5% |
| 2^23 | 57.5% | 534 | 19.6 | 29.7% |

The difference is small because most edits go to a few large companies, which outdate their own sections at any bucket size. So buckets stay. A longer run would have more cached
sections per bucket, and was not made.

What remained was the holder's cost. Beyond 32 companies it cached whole sections, so any edit in the bucket made it read and compress every page of reviews again. A higher limit would make each hit copy and checksum
an outline ten times as large. Such a bucket now has one outline per **slice** of 24 hash bits, about four companies at 600M, with the rest pruned. Partition proofs survive their neighbours' edits again.
`SectionCacheTest` shows which entries survive; the CPU time was not measured.

## More shards

The manifest has a line of about 50 bytes per shard and goes to every mirror each second, and a full mirror names every topic in a URL of at most 16 KiB. Those allow 512, which is 0.9 GB per shard at 600M.
Topics were one byte on the wire. A varint would have changed the bytes of topics 128 and 129, so 255 is an escape instead, and nothing changes up to 128 shards.

A restore repairs the tree in one job per smallest possible shard, one after another, so it now has up to four times as many round trips.
