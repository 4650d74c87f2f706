# Why this needs several machines

CPU is not the reason. One core serves tens of thousands of cached lookups a second
(`docs/performance/mirror.md`), so a few cores could answer 150,000. These are, all calculated from the
reference traffic:

| Constraint | One machine | Consequence |
|---|---|---|
| Round trips | Seven of eight regions are 150 ms away. A cold lookup takes three round trips, and 10% are cold, so the p99 is at least 450 ms | A 300 ms p99 needs servers in every region |
| Bytes | 150,000 lookups/s at about 9 KB are 11 Gbit/s, or 3.5 PB a month at peak rate | On 40 Mbit/s volunteer uplinks that needs at least 270 saturated mirrors, before forwarding |
| Disk | 80 GB do not fit a volunteer's 8 GiB | Mirrors hold shards and forward |
| Durability | An acknowledged write must survive the loss of a disk | The origin is replicated |
| Freshness | A root expires after 5 minutes, so a signer outage becomes a read outage | Signing fails over by itself, which needs consensus, or two signers would give one version two roots |

What does not need distributing is the write path: 300 edits/s fit one Raft group with a wide margin
(`docs/performance/origin.md`). So the origin is not sharded, and there are no cross-shard transactions.

A content delivery network with static signed files was the other option. The root changes every second,
so every file that embeds a path to it changes every second too. Files signed per company would avoid
that, but 6M of them would need signing again every 5 minutes (20,000 signatures a second), and a batch
would not be at one version.
