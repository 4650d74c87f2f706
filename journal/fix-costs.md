# What the fixes of 0.6.0 cost on the write and lookup paths

Release 0.5.0 and the fixed code ran alternately, three times each, on an otherwise idle machine with 32 cores. The fixes were measured together, not singly.

| Measurement | 0.5.0 | Fixed |
|---|---|---|
| Edits/s in the last quarter of a run | 122,200; 112,800; 119,100 | 105,500; 99,280; 88,390 |
| The cluster's CPU per edit, µs | 179; 145; 152 | 152; 147; 147 |

The command was `finchpost bench write --runs 1 --etcd-load --edits 2000000 --latency-seconds 5`, and the fixed commit e32036f5. The peak write rate fell by
about a sixth at the same CPU per edit. We suspect [the followers' backpressure](bug-catch-up-oom.md), but did not isolate it. The benchmark sends no takedown guards.
