# An independent check of pipelined replication

An independent tester, a model, read the changes to consensus and the write path since release 0.6.0, and ran the checks below on 6 to 10
cores of a heavily loaded machine. The reading found no way to break a promise, and no run showed a lost write or two roots for a version.
The check is incomplete: **three mutants survived**, and the only recorded history has unexplained violations.

## Reproductions of earlier bugs

All five hold, one run each: feed retention, a leader that truncates its own log, a purge that stops the leader, an unreachable watermark, and clock drift
with two nodes. In the second, the late append overlapped the victim's leadership in 14 of 20 rounds. Only its trigger was confirmed from a trace.

## Mutants

| Mutant | Before the scenarios' repair | After it, one run each |
|---|---|---|
| `vote-gate-term`, `vote-gate-candidacy`, `term-recheck` with its second guard | Caught | Caught |
| `vote-gate-append` | Lost writes were reported, but not `one_history` | Caught |
| `stored-term` with its second guard | No result | Caught |
| `election-recount` | No result | **Survived** |
| `acknowledgement-expiry` | Not run | **Survived** |
| `flush-before-reply` with its second guard | Not run | **Survived** |

An earlier run of `vote-gate-append` was stopped, because the leader changed before the first breakpoint. The runs with one of two guards disabled were not completed.

The repair stalls the leader's sealer in the election scenarios. Pipelined seals queued behind the stalled proposals and then committed at once, which
probably kept the conflicting roots from being served. Why the three survive is unknown. The first two use the repaired code, so the repair may be a cause.

With `AtomicAppends` and `TermRecheck` disabled, `ReorderedCallsTest` failed on 7 of 12 seeds, all by timeout. Its log shows a leader's refusal to truncate
its own log. No unmutated run under the same load was made, so some of the timeouts may be due to the load.

## A recorded history

Three nodes, one or two of them on release 0.6.0, behind proxies that add 75 ms each way and stall or reset connections at random. Nine faults in 5 minutes: a leadership
transfer, an empty disk, pauses, a change of release, an old disk, a kill, a one-way partition, flapping links, and a reboot of all nodes.

The checker, which shares no code with the product, saw 16,556 acknowledged transactions in 327 versions. All 52 files of `finchpost write`, in which each
transaction requires its predecessor, applied in order or not at all. The checker **failed** the run for two reasons:

- 5,703 transactions were refused although their preconditions held. The workload puts deleted keys again and sent no guards header, so the default
  takedown guard is the probable cause. The history has no reasons, and the run was not repeated.
- Recovery from the reboot of all nodes took up to 73 s, against a limit of 60 s. The nodes took about 48 s to start and load their logs on the loaded machine.

## Replaced tests

| Test | Result |
|---|---|
| The split within a version in `OriginStateMachineTest` | Had lost its replay from each restart point and its shard assertion; restored |
| Sharded entries in `LogEntryTest` | Had shrunk from 500 transactions to two; now decodes entries of 500 that release 0.6.0 wrote, with 1, 16 and 128 shards |
| The failing flush in `CrashRecoveryTest` | Fails without its fix |
| `ElectionBackoffTest`, `LeadershipTransferTest`, `ReplicationTest`, `SingleSearchTest`, `PurgeTest`, `WriteBatcherTest` | As strict as before, by reading only |

## Not checked

Five nodes outside the mutants; an unmutated run of the repaired scenarios; the rule in `FollowerReplicator.handleMatch` that only a reply which covers the whole
match index renews an acknowledgement, which has no test or mutant; and signing on an overloaded 5 Mbit/s link with a short queue.
