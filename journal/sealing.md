# Sealing versions, and the write path

## Problem

Several nodes must sign, and a version may have only one root. An acknowledgement must wait for both the majority's fsync and the
signature, within 2 s. And the throughput target is twice etcd's, although each edit also updates a Merkle tree.

## Who signs

| Option | Cost |
|---|---|
| The leader computes a root, commits it, and then signs | A second replication round per version, and followers cannot acknowledge without asking |
| The log carries a seal with a timestamp, and every node signs as it applies it | Every node must be deterministic |

We built the second. Ed25519 signatures are deterministic, so no signature is ever replicated or stored. The store commits only at
seals, so a disk always holds a whole version. Against a node that is not deterministic after all, each seal carries the leader's
latest manifest hash; the root's 2 s delay gives that check time to stop the node before the root is released.

## The version interval

An acknowledgement waits for the next seal, so its latency is spread evenly over one interval. At 1 s we measured a median of
554 ms and a p99 of 1,005 ms. Waiting for the root's release as well would make a write visible even if every node died right after
acknowledging it, but would take about 3 s; we kept the 2 s target. Sealing on demand would cut the latency, but every version costs
every mirror a manifest and an announcement, and nobody who edits a review needs 50 ms.

Both sides, from three alternating runs of `finchpost bench dissemination --records 3000 --seed 1 --mirrors 20 --origins 3 --rate 20
--clients 20 --warmup 15 --duration 20 --version-interval MILLIS` at 300 edits/s (busy machine, optimising compiler off):

| Interval | Write p99, s | Visible after the acknowledgement, p99, s | Sync requests/s per mirror | Compressed stream, kB/s |
|---|---|---|---|---|
| 0.25 s | 0.30, 0.30, 0.29 | 2.41, 2.32, 2.39 | 41, 42, 40 | 158, 160, 160 |
| 1 s | 1.03, 0.98, 1.02 | 2.30, 2.25, 2.34 | 11, 11, 11 | 137, 137, 136 |
| 2 s | 2.00, 2.01, 2.07 | 2.32, 2.43, 2.33 | 6, 6, 6 | 127, 127, 127 |

1 s stays: 2 s misses the write target, and 0.25 s costs each mirror nearly four times the requests.

The interval does not limit throughput, because a version is also sealed at 16 MiB: 23,100 edits/s at 1 s and 26,000 at 250 ms
(one run each, of 800,000 and 400,000 edits, the first while its stacks were sampled).

## Throughput

Three nodes on one quiet 32-core machine, 200,000 records, one edit per transaction, single runs.

| State | Edits/s | Apply thread, from 40 to 45 stack samples |
|---|---|---|
| First version | 23,100 | 18% building the write batch, 18% writing it, 13% reads, 5% idle, the rest tries, hashing and encoding |
| Buckets edited, hashed and encoded in parallel; outcomes looked up in parallel; write batch allocated once | 45,500 | not sampled |
| The same, with 1,000 edits per transaction | 39,800 | 31% writing the batch, 20% building it, 13% idle, 11% reads |

The three changes of the second row were measured only together. Sampling stops the JVM briefly, so the first and third rows are
somewhat low. We expected the outcome table to be a main cost, and large transactions to be much faster; the third row shows that they
are not.

What remained was one atomic RocksDB write per version, single-threaded and half of the apply thread. We believed that going further
meant giving up the atomic commit. It did not: see [write-throughput.md](write-throughput.md).

Raising `MALLOC_ARENA_MAX` from 2 to 64 gave 35,200 edits/s, and adding transparent huge pages gave 23,900. The host was contended
during both runs, so they show nothing, and neither setting was adopted.

## Faults found on the way

- **A revoked credential could still write.** The receiving node checked its own copy of the credentials, and a follower had not yet
  applied the revocation. Entries now name their credential, and the state machine checks it.
- **No root was ever served at 20 versions a second.** The 2 s delay outlasted the replica's window of 32 versions. A root is now
  released after 24 versions at the latest.
- **Applied writes were answered with 429.** A benchmark of 401,500 transactions counted 629,500 acknowledgements. Admission control
  was shedding large responses after the handler had run, and 429 promises that nothing was applied. Write responses are never shed.
- **A removed leader could not shut down.** Ratis's asynchronous submit blocks until its executor takes the request, which is never if
  the server closes first. It now runs on another thread, under the append timeout.
- **Recovery from a power loss replayed minutes of log,** because the store was synced only at log compaction. It is now also synced
  every 10 s.
- **A failed write of the Raft term left a node unable to start.** Ratis renames the partial file into place. Treating the node as an
  old disk was not enough, because disks fill together and the vote gate covers one at a time. It now skips a million terms, so it
  cannot have voted in the one that it resumes at. We also guessed that Ratis ignores a failed write of the membership, and wrote a
  guard; the test showed that Ratis stops by itself, and the guard went.

## Sealing and the log format, at `7a349fac`

The log has three main kinds of entry: a batch of transactions, a control command, and a **seal**. The leader proposes a seal
with the cluster time once per `version_interval_millis`, also when idle. Every node that applies it turns the entries
since the last seal into one version, and computes the same manifest, root and Ed25519 signatures. So nothing
uncommitted is signed, and a replay signs the same bytes. A version is also sealed as soon as it has 16 MiB of transactions.
So is a request of 4 MiB or 10,000 transactions, if it is the only such request on its node, up to three times a second.

Each version is one commit of the store. A batch of 64 KiB or more is compressed in the log.

A version's manifest, summary and deltas go to mirrors at once. Its root follows `root_delay_millis` later, or 24 versions
later if that is sooner, and waits for the archive. The delay runs on each node's own timer, so a surviving node releases the last roots even if the
quorum is lost meanwhile. If every node that has signed a version stops within that delay, the version becomes readable only when
one of them restarts; until then clients read the previous ones, for at most 5 minutes.

After a start, a node serves reads once it has applied an entry that was committed after that start. If it finds no majority for
3 s and has proven its disk current, it serves its last version and offers that root to mirrors.

Each timed seal carries the leader's latest version and the hash of its manifest, and the nodes compare their manifests twice a second.
A node that sees a difference seals and releases nothing, refuses the write and admin APIs and gives up leadership, until a majority confirms its own history.
Writes through it end as `unknown`. It exits with "this node's
state has diverged" only if a majority shares another one, whichever node leads.

### The log format

The log format is replicated state, and selects the apply rules. The leader raises it by one once every member answers, in one round, that it can apply the next;
a new or restored network starts with the latest. Below format 4, that of release 0.6.0, a node replays its log and signs versions, but answers writes and commands with status 503.
Format 5 adds the review indexes, shields and the archiver's credential. `GET /v1/admin/log-format` returns the current one.

An annotation holds a transaction's reason and company names. From annotations each node derives three tables in the store's metadata,
which is not signed but is part of checkpoints and backups: names by hash, the audit trail and removed keys.
A batch without annotations applies as it always did.
