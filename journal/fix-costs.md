# What fixes cost on the write and lookup paths

## The fixes of 0.6.0

Release 0.5.0 and the fixed code ran alternately, three times each, on an otherwise idle machine with 32 cores. The fixes were measured together, not singly.

| Measurement | 0.5.0 | Fixed |
|---|---|---|
| Edits/s in the last quarter of a run | 122,200; 112,800; 119,100 | 105,500; 99,280; 88,390 |
| The cluster's CPU per edit, µs | 179; 145; 152 | 152; 147; 147 |
| A partial mirror's lookups/s on one core, Zipf | 6,945; 5,781; 10,560 | 6,030; 8,150; 10,270 |
| The same, uncached | 1,271; 1,330; 1,288 | 877; 1,031; 573 |
| A full mirror's lookups/s on one core, Zipf | 18,280; 17,280; 16,590 | 13,870; 20,930; 11,050 |

For writes, the command was `finchpost bench write --runs 1 --etcd-load --edits 2000000 --latency-seconds 5`, and the fixed commit e32036f5. The peak write rate fell by
about a sixth at the same CPU per edit. We suspect [the followers' backpressure](bugs/catch-up-oom.md), but did not isolate it. The benchmark sends no takedown guards.

For lookups it was `finchpost bench mirror --no-peers --records 100000 --coverage 0.25 --runs 1 --duration 5 --warmup 8 --workloads ZIPF,COLD`, at commit 60d4336f.
The Zipf runs vary too much to show a difference. Uncached lookups fell by about a third, probably because [forwarded sections are compressed again](bugs/relayed-zstd-frame.md).
The full mirror ran at d883d75c, after the changes to admission, with `--coverage 1 --duration 10 --warmup 20 --workloads ZIPF`. Its median is a fifth lower, but its runs
lie on both sides of the release's.

## The fixes of 0.7.0

`finchpost bench write --runs 1 --edits 500000 --latency-seconds 0 --etcd-load`, in three alternating runs on 32 otherwise idle cores.

| Measurement | 7a349fac | c6d2bb24 |
|---|---|---|
| The whole command with its set-up, s | 54.9; 42.8; 48.5 | 57.0; 52.0; 62.8 |
| Edits/s in the last quarter of a run | 14,210; 28,810; 21,410 | 10,960; 16,790; 11,280 |
| The cluster's CPU per edit, µs | 586; 471; 514 | 556; 529; 640 |
| Disk bytes per edit | 30,020; 26,830; 26,480 | 30,240; 29,670; 30,480 |

The peak write rate was lower in each pair, and the last quarter's median fell by almost half, although the runs vary twofold. We suspect [log format 6](takedown-records.md), which writes a row
per edited company and makes deletes wait for earlier mutations, but did not isolate it. The brief's 300 edits/s are far below either rate.
