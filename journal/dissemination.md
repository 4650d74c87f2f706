# Dissemination

Feeding 1,400 full mirrors directly would take 4.5 Gbit/s, and any mirror that relays can lie. The
targets are 10 copies of the stream from the origin and 5 s from acknowledgement to 99% of the honest
mirrors. The result is in [docs/design/sync.md](../docs/design/sync.md).

Unless stated, numbers come from `finchpost bench dissemination` with 50 mirrors of 4 shards each, 20%
offline, at 300 edits/s. The machine was shared (load average 20 to 70), so counts of bytes and requests
are more reliable than times. Most settings have fewer than three runs.

## Push or announce-and-pull, and the version interval

Push is a payload request that waits at the upstream for the next version (`sync.push_upstreams`). With
one upstream, chosen as the latest to deliver first, it forms a tree; with eight it floods. The settings
were run in turn, and each cell lists every run.

| Setting | Version stored after, mean (s) | Visibility (s) | Write p99 (s) | Downloaded copies | Mirror upload (Mbit/s) | Sync requests/s |
|---|---|---|---|---|---|---|
| Pull, 1 s | 0.72, 0.68 | 2.41, 2.48 | 1.06, 0.96 | 1.00, 1.01 | 0.26, 0.26 | 20, 20 |
| Push from 1 | 0.63, 0.66 | 2.38, 2.45 | 1.01, 1.02 | 1.30, 1.29 | 0.37, 0.37 | 22, 24 |
| Push from 8 | 0.61, 0.54 | 2.38, 2.46 | 0.97, 0.99 | 4.15, 4.04 | 1.31, 1.29 | 35, 35 |
| Pull, 0.25 s | 1.09 | 2.59 | 0.29 | 1.12 | 0.43 | 47 |
| Pull, 2 s | 0.66 | 2.37 | 2.00 | 1.01 | 0.22 | 11 |

Pull stays. Push gains at most 0.15 s of data delay, which the 2 s root delay hides from clients, and it
costs volunteers 30% to 300% more bytes. The switch remains.

The interval stays at 1 s. At 2 s, writes have no margin to their 2 s target. At 0.25 s, writes are
faster, but mirrors handle more than twice the requests, deltas compress worse, and edits are visible
no sooner after their acknowledgement.

## Who gets the origin's copies

The first design granted leases to the least recently served applicant. We rejected it before building
it: mirrors that always apply fill the slots until each has had its turn, about 3 minutes for 112 of
them. A schedule computed from the signed directory needs no application. A hard limit of downloads per
payload was rejected too, because a refused mirror falls into repair, which costs the origin more. The
fallback is a byte budget with a fair queue.

The first schedule indexed the list of online mirrors. Reading the code after a 1,400-mirror run in which
audits changed the directory constantly, we saw that each change of status moves every slot. It now
indexes all mirrors and substitutes only for an offline one. A unit test covers this; its gain is not
measured.

Subscriber limits have the same weakness as leases: first come, first served lets a few mirrors fill
every table. Both ends now order links by one hash of the two ids.

## Each change by itself

One run each, with 5 origin nodes.

| Build | Sync requests/s | Downloaded copies | Mean delay | Origin copies | Load average |
|---|---|---|---|---|---|
| Any change ends every long poll, after 150 ms of coalescing | 38.5 | 1.22 | 1.34 s | 7.2 | 46 |
| A poll names what the subscriber lacks; no coalescing | 23.4 | 1.25 | 1.08 s | 6.6 | 48 |
| A delta is requested only with or after its manifest; growing backoff for silent peers | 23.3 | 1.005 | 0.68 s | 4.3 | 32 |

We expected one event per version. A partial mirror gets a version in up to five parts from different
peers, and each part woke every subscriber. The duplicate downloads looked like hedges, but they
disappeared with the rule about manifests: a delta that arrived first had been discarded.

## Overload

Several runs with 400 or 1,400 mirrors lacked processor time,
and showed sync adding to the overload. In the first, 400 mirrors at load average 120 made 28 requests/s
each and only 9% of the lookups succeeded. Two earlier runs hit the limit of 20,000 descriptors.

- Late versions looked like starvation, which added four links and made every link report every topic.
  With two links and no such switch, a run at load average 126 made 15 requests/s and all lookups
  succeeded, though visibility was 14.7 s. That build also probed holders less often.
- In that run, repair fetched records whose deltas were merely late: 4.7 more copies from the origin.
  Sync now names the late shards, and repair waits. The later saturated 1,400-mirror run had none.
- Each replaced upstream costs a TLS handshake, so replacements have a budget.
- On 1,400 separate JVMs, mirrors dropped 160 redundant links a second in all. We attribute this to
  searches for single late versions, and the search now starts after 1.5 s. The gain is not measured.

## The delay at 1,400 mirrors

On separate machines, a version was stored 1.5 s after its timestamp on average, and later than 2 s in 10% of cases. That
overstates the misses, because the root delay starts at the commit and not at the timestamp. We expected the shard meshes to be the
cause, but they are only three or four hops deep. The manifest was: to save requests, only a mirror's three cross-shard links announced
it, and a slot's holder asked a distant origin node for its delta only after the manifest had crossed that mesh.

`experiments/mesh-delay/model.py` models the time from the origin's announcement. These are not measurements.

| Design | Mean | p99 | Cost |
|---|---|---|---|
| Before | 983 ms | 1,332 ms | |
| All eight links announce manifests | 799 ms | 1,104 ms | Up to five more requests a second |
| The origin pushes slot payloads; a delta waits for its manifest | 681 ms | 1,015 ms | |
| **Both** | **566 ms** | **833 ms** | |
| Both, and one slot per shard carries the global payload | 443 ms | 697 ms | About one more copy from the origin |
| Both, and all six do | 329 ms | 557 ms | About seven more copies |

The last row exceeds the origin's budget, and a 0.1.0 origin node would not grant either. One run of the chosen design, with 160 mirrors of
one shard and 40 edits/s at a load average above 100, measured a mean of 0.55 s from the timestamp, 96% within 1 s, all within
2 s, 7.1 copies from the origin, 1.007 copies per mirror and 16 sync requests a second.

## Restarts

At first a mirror saved no version and no top tree, so that no crash could leave a version number that disagrees with the data. That
cost a partial mirror up to 44 MB per restart, and a mirror without a peer served nothing. It now saves both, but as a
claim that is checked on reading, in a file apart from the store. Commits still need no fsync, and each start still takes the repair path.

Updating the hashes in place was rejected: 300 random writes a second would dirty most pages of the 32 MB file between two
write-backs. The saved root is served only if no peer shows any manifest, because a mirror that can catch up must do so first.

## Disk quota

With a 250 MB quota against 533 MB of data, a limit of 80% for shards let a compaction take the
directory to 232 MB. The reserve is now 400 MB, within a tenth and a half of the quota. With a 500 MB
quota, the peak was 300 MB. The mirror then kept 3 shards in 136 MB, fewer than fit, because the
store's size estimates are high during a download. Shards return at one in 10 minutes.

## A fleet with 90% silent mirrors

In `bench honest-mirror`, the one honest, full mirror refused up to 1,400 requests per run with "no source for a queried bucket",
and once 0.4% of the lookups failed. With silent seed peers, 20 of 141 mirrors had not synced after three minutes.

Our first guess, made without a trace, was to let a full mirror wait 15 s for each delta (`experiments/complete-versions`). Four
runs then had 71 to 8,324 refusals, and up to 10% failed lookups. Polling the mirror's status every second showed why: 8 to 16
of its shards were starved throughout, and the origin answered it with 429 while sending only 3 of its 8.5 copies.

| Cause | Change |
|---|---|
| Slots went to silent mirrors until the audits marked them | The fallback queue gets what the slots leave of 4.5 copies. Not of 6, which would exceed 10 with announcements |
| After that, 16 probes for an online substitute usually found none | The last probe draws from the online holders |
| Fairness by bytes put the full mirror behind 140 delisted liars with one shard each | Bytes count per assigned topic, and delisted mirrors go last |
| A delisted mirror's batch of 256 KiB overdrew the budget for several versions | It is limited to the remaining budget |
| A cancelled request stayed queued, and its successor was refused | The successor replaces it |
| An idle stream refilled the budget with 2.5 manifests a second | A minimum rate |
| The mesh retried its best-ranked silent peers, and reached no others | Untried peers first; a larger budget while a shard is disconnected and manifests are on time |

Separately, a full mirror now answers at its newest **complete version**. Delaying publication until the deltas arrive would be
simpler, but it refuses every client with a higher floor, although nearly all buckets are unchanged. So the mirror publishes on time and
only stores in lockstep. Keeping the complete version beyond the window of 32 was rejected: a faulty upstream can force a gap anyway.

On 8 cores of a busy machine; clients in 8 regions, so 610 ms is the floor of the p99. Release 0.2.0 had only live seed peers.

| | Forwarded sections | "No source" responses | p99, s |
|---|---|---|---|
| Release 0.2.0, three runs | 3,208; 3,400; 3,492 | 293; 533; 92 | 3.1; 3.8; 3.0 |
| Complete versions alone, one run | 2,881 | 208 | 4.6 |
| The table's changes alone, one run | 63 | 0 | 0.64 |
| Both, two runs | 0; 1 | 0; 0 | 0.63; 0.94 |

Complete versions gain nothing while the mirror is starved, presumably because its lag exceeds the window. They matter when the origin dies.

At first every batch was limited to the remaining budget. In a run that saturated the cores, the starting mirrors then all got one manifest per
request and none caught up, until the audits freed the slots. That run's generator stalled, and 37% of its lookups failed. With the
overdraft restored for listed mirrors, an equally saturated run had no failure and a p99 of 1.1 s.

## Runs without enough processor time

| Mirrors | Beside | Visibility | Alone |
|---|---|---|---|
| 400 | Load average 130 to 190 | 14.5 s | 2.5 s |
| 400 | Load average 140 to 370 | Invalid: the generator stalled for 5 s | |
| 1,400 | The start of another fleet | 13.2 s | 4.3 s |

## Fitting 1,400 mirrors on one machine

Release 0.3.0 gave 10.4, 13.2 and 6.4 s at 1,400 mirrors, and once 10.1 copies. We suspected its extra commits of late deltas and the
ranking of holders. Profiles showed 4% for the first and under 1% for the second. They showed a congestion collapse instead: in the first
minute about half of the processor time opened TLS connections that overloaded peers closed. Each failed probe moved on to the next
candidate of each of 16 shards, and a lagging holder was probed twice a second. Background probes now have a budget like TCP's slow start.

The remaining cost is flat: half is 16 HTTP requests a second with cold processor caches. These runs have that budget, 320 mirrors and 8 cores:

| JVM options | Cores used by mirrors | Version stored after, mean | Lookups' p99 |
|---|--:|--:|--:|
| G1, four event loops, no optimising compiler; two runs | 6.4, saturated | 0.90 s, 0.72 s | 582 ms, 550 ms |
| With the optimising compiler, which still took 29% after two minutes | 6.5, saturated | 1.23 s | 1,376 ms |
| Without it; parallel collector, huge pages, larger initial heap, two event loops. Kept | 5.1 | 0.51 s | 291 ms |

We did not measure the probe budget alone at 1,400. With it and those options, a run beside a process that took 4 of the 32 cores gave 5.3 s.
The benchmark's own polls were a tenth of the requests. With half as many, a warm-up of 80 s instead of 40 and nearly all cores, it gave 3.0 s.

Not built: polling only the recently useful upstreams would save about a third of the requests. It would also slow dissemination, and
a real mirror does not notice 16 requests a second.

## Selecting upstreams among 14,000 mirrors

`Mesh` scanned the directory for each missing link, up to nine times per topic and selection. It now sorts each topic's followers once per change of the directory, and takes the first without failures.
`experiments/growth/MeshCost.java` gives the share of a core while every connection is refused, in virtual time, from one run each on a busy machine:

| The 14,000 holders are listed as | Own shards | Scanning | Indexed |
|---|---|---|---|
| Online | 1; 16; 128 | 0.3; 0.3; 1.4% | 0.1; 0.1; 0.2% |
| Offline | 1; 16; 128 | 1.5%; 15%; unfinished | 0.1; 0.1; 0.2% |

**Wrong guess: any isolated mirror shows it.** A scan that finds a candidate spends the subscription budget, which limits the scans. Only those that find none were unbounded. So a real mirror with 14,000 seeds and no shards
used 2.8 to 3.6% of a core before, and 2.7 to 4.5% after. With a signed directory of that size and one shard (`IsolatedMirror.java`, no TLS, every connection refused), it used **2.0 to 2.7%** in two minutes without the origin, and 15 and 8.5% in its first minute with it.

## Twelve copies at 18 edits/s

With 160 mirrors and 8 shields, the origin sent 12.1 to 12.5 copies. **Wrong guess: the shields.** A log of each response showed that they took almost no fallback.

| Copies, in one run | |
|---|--:|
| Slots | 6.0 |
| One faulty mirror, which fetched every topic from each of the five nodes | 4.8 |
| Announcements to the holders of shard slots | 1.1 |
| Other announcements | 0.5 |

The stream was 12 kB/s, so each node's minimum budget of 64 KiB/s allowed five copies by itself. Honest mirrors need that minimum to catch up, and the origin cannot tell who is behind. It now sends a mirror only its own topics. A shard's slot holder,
whose deltas are pushed, polls again only when one is late. Together they gave **8.6 copies against 12.8**, with edits visible after 2.6 s in both; one run each, with 100 lookups/s on 18 busy cores. They were not measured apart.

Each further greedy mirror still costs its own topics once per node, or more if it repeats requests, up to that minimum budget. At 300 edits/s the minimum is 2.4 copies in all, and so within the bound.

## The feed's parameters, at `7a349fac`

If A's delta is over 1 s late, A publishes 812 without it, forwards that bucket like B, and stores the delta when it arrives. A full mirror instead stores a version's
deltas only together, and answers from its complete version meanwhile. A store that has trailed the root for 20 s, as on a slow disk,
treats all deltas as late, and commits them in batches of 8 versions, or more if it could not catch up otherwise.

| Parameter | Value |
|---|---|
| Global upstreams | 8: 2 in other regions, and 3 chosen without regard to shards |
| Upstreams per shard | 5, with 2 in other regions; 3 and 1 once the mirror has 24 in all |
| Candidates | The directory's online mirrors, by recent failures and then by rank. Before the first directory, the seeds and saved addresses |
| Subscribers | What a quarter of the uplink can feed, from 14 to 64. Shields rank first, and unlisted and delisted mirrors last. Each may download four copies of the stream |
| Hedge of a download | After twice the median upstream's hedge delay, 0.35 to 5 s, plus an allowance for the size. A subscribed origin node goes first |
| Replacements | After a burst, one in 2 s, so that overload does not multiply handshakes. Four a second while an overdue shard has at most one upstream that answers and manifests are on time |

| An upstream is dropped if it | Reason in metrics | Its health record counts |
|---|---|---|
| sends a bad signature, digest or encoding, in any service | `invalid` | Invalid data |
| announces a payload and sends none, or sends too much | `withheld` | A failure |
| times out or resets the connection | `unreachable` | A failure |
| loses two consecutive hedges | `stalled` | A refusal |
| is 2 s behind the mirror at two checks; at most one in 2 s | `lagging` | A refusal |
| answers with an error status | `refused` | A refusal |
| is not needed | `redundant` | A refusal |

A topic is **overdue** when a manifest is 1 s late, a delta is 1.2 s behind its manifest, manifests arrive 4 s late, or the root trails the manifest by 6.5 s
and by 2 s more than it last did at an origin node. After 1.5 s of that, the mirror keeps trying 2 random upstreams. When the origin is due, it follows
a shield, and then one origin node, until it has caught up.

### The origin's feed

The origin serves only listed mirrors, within 8.5 copies of the compressed stream, and at least 64 KiB/s per node. Unused budget accumulates for as long as
payloads are retained, so that a fleet that was cut off can catch up; a short interval can therefore exceed the average.

| Part | Budget | Who gets it |
|---|---|---|
| Slots | 6 copies; up to a third more for greedy holders | A topic's online holders in directory order, 12 s each. Both sides compute that from the directory and the manifests' timestamps, so no behaviour gains or keeps a slot |
| Fallback queue | 2.5 copies, and what silent slot holders leave of 4.5 | Any other download of the mirror's own topics, after at most 3 s: shields first, then the fewest recent bytes per topic, and delisted mirrors last. Once in 10 s, a request for manifests alone goes first |
| Announcements | Half of the fallback budget, after a burst of 32 KiB | Mirrors without a slot first, then the least recently served; 429 after 1.5 s. Those that slots need are free; a shard's slot needs one, unless a delta is late. Each has about 250 bytes, plus 10 per topic |

One batch may exceed the budget, so that a payload of any size can leave. It is repaid from half of the later budget.

| Situation | Action |
|---|---|
| An upstream retains the missing versions | They are downloaded in batches of 1 MiB |
| No upstream retains a shard's deltas | After 4 s the shard skips them, and its buckets are repaired |
| No upstream retains the manifests | A restart of the chain after 1.5 s |
| A root is missing 15 to 20 s after an origin node announced it | A restart of the chain from that node |
| The mirror starts | A restart of the chain, before it answers. It ignores peers behind its saved manifest, and for 8 s those whose root is over 8 s old |
| No node supplies a manifest within 12 s of the start | The mirror serves and announces its saved root while that is fresh. A restore can read it at any age |
| No manifest for 15 s, and an upstream announces a newer saved root | The mirror moves to that version and its key epoch by repair, or tries another upstream's after 20 s |

After such a move, a changed bucket that no reachable node has gets 429, unless a full mirror's complete version is still fresh.
An origin node that restarts without a majority offers only its stored manifest.

Nodes retain 120 versions in memory: within 32 MiB on a mirror, and an eighth of the heap, at most 256 MiB, on an origin node.
The last four versions may use a sixth of the heap, and the newest is always kept.

A mirror judges freshness by its wall clock. When that makes the served root over a minute old, it asks the origin for a
time proof, every 10 minutes, and uses the earlier of the two times. So a fast clock does not expire fresh roots.

If the disk refuses the write, it retries every 200 ms. A mirror that restarts before a retry succeeds needs a peer to verify that epoch again.

## Four fleet sizes, in release 0.4.0

```
./finchpost bench dissemination --json --records 3000 --seed 1 --edit-rate 300 OPTIONS
```

All nodes run on one 32-core AMD EPYC machine, with TLS, 8 regions, round trips of 30 and 150 ms, and
300 edits/s (about 135 kB/s compressed). By default, 20% of the mirrors are offline and 10% of the rest
are faulty. The data set and the read load are small, so that the fleet fits. Every answer is checked:
in the runs below none was wrong, and no lookup failed. Each row is one run.

| Mirrors | Origin egress, in copies (target 10) | Visibility (target 5 s) | Version stored after, mean | Stored within 2 s | Copies that a mirror downloads | Sync requests/s per mirror |
|---|---|---|---|---|---|---|
| 50, on 8 cores | 5.4 | 2.5 s | 0.57 s | 100% | 1.00 | 20 |
| 400, on 8 saturated cores | 7.8 | 3.8 s | 1.67 s | 69% | 1.02 | 17 |
| 1,400, on all cores | 8.0 | 3.0 s | 0.80 s | 100% | 1.00 | 16 |
| 50 full, 15 of them faulty in sync, on 8 cores | 8.6 | 2.8 s | 0.41 s | 100% | 1.01 | 13 |

| Mirrors | `OPTIONS` |
|---|---|
| 50 | `--mirrors 50 --mirror-coverage 0.25 --origins 3 --rate 50 --clients 50 --warmup 20 --duration 20` |
| 400 | `--mirrors 400 --mirror-coverage 0.0625 --origins 3 --rate 25 --clients 25 --warmup 60 --duration 25 --audit-interval 0` |
| 1,400 | `--mirrors 1400 --mirror-coverage 0.0625 --rate 100 --clients 100 --warmup 80 --duration 25 --audit-interval 0` |
| 50 full | As for 50, but `--duration 25 --mirror-coverage 1 --faulty offline=10,occupy-slots=5,withhold-sync=3,corrupt-sync=3,lag=2,stall=2` |

- **Origin egress** is the feed's response bodies from all origin nodes, divided by one compressed copy
  of the stream. Against the uncompressed edits it is about half as much. The origin sent no repair data
  in the runs with default faults.
- **Visibility** is the time from an edit's acknowledgement until 99% of the honest mirrors serve its
  version, at the 99th percentile of edits. The origin holds each root back for 2 s of it. Mirrors are
  polled every 250 ms, or every 500 ms among 1,400.
- Among 50 mirrors, the four default faulty ones lie in answers and not in sync.

### Limits of these figures

The 1,400-mirror run keeps 85% of the machine busy. Its lookups' p99 is 298 ms, and the origin answers none of them.
It runs without audits and the optimising compiler, to fit. The directory therefore never marks the offline mirrors, and they keep their origin
slots. [fleet.md](../docs/performance/fleet.md) has the delays on separate machines.

The visibility target is missed when mirrors lack processor time: beside a process that took 4 cores, it was 5.3 s at 1,400 mirrors.

[journal/dissemination.md](dissemination.md) compares `--push-upstreams` and
`--version-interval` settings.
