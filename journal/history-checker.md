# The history checker

## Problem

Every module had tests, but nothing had killed a real origin process under load, filled a disk or checked that an
fsync was where the design said. The product's own verifier cannot show that it is right: a bug shared by the store
and the verifier would pass every proof.

## Decisions

**Replay, not a linearizability search.** An acknowledgement names its version, so the order of writes is known
except inside one version. Giving each writer its own companies fixes that order too. The check is then linear, and can
recompute every signed data root from the acknowledged writes. This covers each record of each version, read or not. The
cost is that two writers never contend for a key.

**Unknown outcomes are resolved by retrying.** The alternative, inferring them from answers, would let a wrong answer
justify itself. But an immediate retry would also reapply a lost write and hide the loss. So the writers that are tied
to one node retry only at the end, and their transactions share no key.

**Blind puts cannot show a second application.** The writers therefore repeat old transactions after later ones have
overwritten them, and send transactions whose precondition is unmet at first and met afterwards.

**Real clients avoid faulty mirrors too well.** One bad proof demotes a mirror for a day, after which nothing is tested. Most
clients are therefore short-lived and confined to one mirror. The first 9-minute run had 3,433 rejected answers beside
18,499 accepted ones.

**Availability by evidence.** The machine's load average was up to 145 on 32 cores, so any latency limit would have
measured the machine. A failure counts when probes show that a node could have answered, and recovery has one fixed
timeout of 3 minutes. That timeout was never changed, and expired only on real faults.

**A time jump beside the real window.** Expiry takes five minutes to provoke, too long for CI and for each mutant.
Advancing every wall clock at once is indistinguishable from a long sleep, and takes seconds. `long-majority-loss`
still waits for the real 300 s: the oldest root accepted in its first run was 299.985 s old.

**Power loss from an ext4 image.** SIGKILL keeps the page cache, so it cannot detect a missing fsync. A copy of a
mounted image can. Stalling the device before the cut would also expose an acknowledgement sent just before its fsync. It
was left out because a stalled device blocks every `sync` on the machine if the run dies.

## Faults found

None gave a wrong answer or lost an acknowledged write. All six were failures to recover or to answer.

| Scenario | Fault | Fix |
|---|---|---|
| `file-size-limit` | When the write of the term file fails, Ratis still renames the partial file over the good one. The node could never start again. `election-write-error`, written to reproduce it, disabled all three nodes at once | A partial term file is repaired at start-up, and a partial membership file is reloaded from the log |
| `mirror-file-size-limit` | RocksDB keeps a write error for ever. The mirror stayed up and forwarded, but never stored another version | The store reopens after a failed commit |
| `mirror-corruption` | A flipped bit in `monthly-traffic` stopped the mirror from starting, even without a cap | It warns and estimates the count |
| `mirror-corruption` | A flipped bit in `CURRENT` named a missing manifest, which was not classed as corruption. The mirror served nothing | A missing file is corruption, so the store is replaced |
| `missed-rotations` | A follower answered the admin overview before it had applied the previous rotation, so the next one was refused. A backup could likewise lack acknowledged writes | Both first wait for a barrier entry |
| Power loss on real machines | A client with a fast clock kept its time fallback for 30 s after the origin had returned, and rejected 3-second-old roots from all five nodes | A newly signed root ends the fallback |

The first four scenarios pass since their fixes. The last was found by reading the failed lookups of a history that
**passed**: a witness must serve throughout a lookup, and the origin had returned halfway through this one.

The same histories showed that a new process's first lookup takes about 10 s while the origin is powered off. That
is documented, not fixed.

## Wrong guesses

- The first 24 scenarios, which aimed at consensus, the vote gate and the client's checks, all passed on their first
  run on 3 and 5 nodes. The faults were in error handling for disks.
- "Every node serves a new write" looked like a full test of recovery. A mirror with a dead store passes it by
  forwarding. The expectation that it holds its shards again found the second fault.
- Turning on Ratis's unsafe flush was meant to be the mutant for a missing fsync. It survived, probably because the fsync
  still follows within milliseconds. Disabling every fsync in the process is reported at once.
- The `wait-for-signature` mutant survived `majority-loss`. `flapping-links` exposes it.
- No faulty mirror sent an in-range leaf without its value, so a client without that check passed every schedule. `omit` now does.
- Three consensus mutants survived the schedules and the module's tests as well: the unsafe flush, the gate's rule on
  terms and the recount of votes. Each now has a test.

## Directed schedules

Random schedules exposed 26 of 37 mutants. The other 11 needed a root that only the origin's key can sign, or a thread
that stops between two particular lines.

| Way to stall a thread | Verdict |
|---|---|
| Hooks in the product | Production classes have no fault switches |
| Ratis's own injection points | They miss the gap between a won election and the promotion |
| A stalled block device | Covers only fsync, and can block every `sync` on the machine |
| Breakpoints through the JDK's debug agent | Chosen. They suspend one thread, and leave the tested code unchanged |

Two more things make an election repeatable. Stalled proposals leave all logs equal, so any node can win. Opening only
one node's outgoing connections then decides which one does.

Three guards are redundant: each passes its schedule when disabled alone, and so does its second guard, while the pair fails.

| Guard | Second guard | Why |
|---|---|---|
| `stored-term` | The restart marker | The marker has the term that the disk lacks. Three nodes cannot show it, because the voters that stored the term leave no majority to the old leader |
| `flush-before-reply` | The lock around appends | A batch that is sent again waits behind the first, which waits for its fsync |
| Java's `future-root` | The time bound | A root beyond the proven bound is never judged at all. TypeScript has only the one guard |

First attempts that exposed nothing:

- The stalled winner was deposed by an append. That append waits for the stalled thread and suspends the election timer,
  so the node never became a candidate again. A vote request deposes it without that effect.
- The pair around `flush-before-reply` survived while writers ran, probably because each repeated batch had a new entry,
  for whose fsync the follower waited. Without writers it fails.
- `stolen-key` passed three times without any mirror following the attacker. It signed from 2^62, and the feed refuses
  higher numbers. Only the count of directed steps that timed out showed this.

Three mutants that had been reported earlier survived at a load average of 200, because their schedules relied on timing:

| Mutant | Cause | Change |
|---|---|---|
| `state-fsync` | Probably the store's periodic sync, when the log retains more than its 10 s | The mutant disables both syncs |
| `wait-for-signature` | Flapping links must separate a transaction from its seal | `stalled-signing`. Its first breakpoint came after the timestamp was read, which hid the delay |
| `ts-time-nonce` | The replayed proof was the run's first, so the frozen root probably looked future-dated | The last proof before the sleep is replayed |

## Two limits of the origin

**A restarted node served nothing without a majority.** That was a fault: a lookup must succeed while one origin node
is reachable, and only a node that cannot prove its disk current may wait. Signing the stored state again was the
smallest fix, but a damaged store would then sign a second root. Each version's root is stored with it instead. In a
write burst the store lags the acknowledgements, so a file on tmpfs keeps the last applied position, and the node
applies its log that far alone. It also feeds that version to mirrors that missed it. `isolated-restart` did not
exercise this, since its mirrors already had the data. `isolated-catch-up` does, and showed paused mirrors needing 56 to 69 s.
After the next changes to the feed, which let a mirror overdraw the origin's fallback budget, they needed at most 25 s.

**The last 2 s of writes are unreadable while every node that signed them is down.** This follows from two rules: a write
is acknowledged once it is signed, and its root is withheld while its data spreads. Acknowledging after the release
would add 2 s to every write, against a target of 2 s in all. Releasing at once would let liars lock clients out. Neither
closes the window, since the origin cannot know that an honest mirror has a version. The fix above ends it as soon as one
such node restarts.

## One honest full mirror

```sh
./finchpost chaos --seed 420 --web-directory web \
  --scenarios every-behavior,all-mirrors-lie,mirror-kill,mirror-corruption,mirror-pause,withheld-version
```

In this order `withheld-version` directly follows `mirror-corruption`, and 13 lookups failed while the only honest
mirror served a fresh root. A second run on another machine failed 7 lookups. The mirror had restarted
seconds earlier, and served versions whose deltas it lacked ([repair.md](repair.md#ready-shards-that-lacked-edits)). The seed passes since that fix.

Seeds 400 to 407, 413 and 415 passed. Seeds 405 and 413 first failed because a node could not bind its port: those hosts'
ephemeral range overlapped the harness's ports. We moved the range and repeated both seeds; the totals omit the first attempts.

`wait-for-signature` had survived because the check of signing times needs the version's root, and no client had seen that
one. The checker now also reports a write that was first sent after its version had been acknowledged.

## Excuses that were wider than the limits

A comparison of the checker with the five documented limits found no hidden failure, but several ways to hide one.

| The checker excused | Now |
|---|---|
| Every node of a fault, for the whole scenario | An origin node that answers its probes is a witness, even if it is partitioned or has just restarted |
| Any failure among partial mirrors while the origin was down | A partial mirror is a witness if serving nodes hold the other shards |
| Every client that knew one node | Three such clients have the full timeout and are judged |
| A 60 s failure if the witness returned after its first second | The last 30 s count |
| Stale answers and failures on any wrong clock, until 30 s after a quorum loss | Stale answers only on a slow clock; failures only on a fast one, until 5 s after |
| The 60 s bound during a quorum loss | It runs from the first time that any node serves the version |
| A directed step that timed out | The run fails. It is no violation, or a mutant could be "reported" by a fault that never happened |

Still excused: a mirror under any injected fault, an origin node below the client's floor, and the last 5 s of a root's
life, by which a client's upper bound on the present can be late.

`forgotten-acknowledgement` replays the vote gate model's counterexample for the expiry of acknowledgements, and exposed
that mutant on its first run. The expiry of votes has no schedule of its own, and rests on the model.

## Faults that only a saturated machine showed

**A TypeScript lookup starved for 60 s** (seed 507), while two other clients of its state file succeeded in 3 to 29 s. Node.js
had so little CPU that stateless lookups took 0.55 s. From reading, not reproduced: its wait for the unfair file lock exceeded the version
interval, so each answer was overtaken and requested again. Acceptance now takes one update of the store, and updates within a process
run in order. That shortens the wait but does not bound the repetitions. Holding the lock across a request would, but a stalling mirror would then block every tab.

**A floor that no lookup had returned** (seeds 604 and 601). A Java client knew three origin nodes and one lying mirror.
It got version N from a partitioned origin node, the other two died, and its next lookup failed with a floor of N + 4. Only the mirror had
that version, so a background request must have accepted it. The earlier checker would have excused the partitioned node.
A TypeScript client failed in the same way, and its next lookup used a mirror that it had just learned of, which points to the
directory refresh. Mirror probes no longer raise the floor, and TypeScript's refresh now asks only the node that has just answered, as Java's did.
Short runs of those scenarios pass, but so did most before; no schedule directs this interleaving.

**The JVM deadlocked in class loading** (seed 602), in the process that runs the schedule, before its first fault. It looked like a
cluster that elects no leader, because that process also carries the links between the nodes. An event loop held a jar's monitor and waited for
that of the JDK's cleaner list. An unmounted virtual thread waited for it too, and could not run, because all eight carriers
were pinned in class loading behind the jar. `chaos` now has 64 carriers, as `lookup` already had. Nodes also load classes on virtual
threads; none has been seen to hang. We repeated the seed.

Three clusters on eight cores were too many: the load average passed 100, and scenarios took several times as long. We stopped four
runs, seeds 608 to 611, without checking their histories.

Two mutants survived a run. `ts-shared-floor` had only 15 answers for its race, so the three mutants of concurrent floors now run for 120 s.
`wait-for-log-fsync` was reported in one of two runs, and we do not know why the other missed it. `directory-fsync` survived three runs on two machines, so its schedule no longer exposes it; the cause is unknown.

## Mutants that depended on timing

| Mutant | Why it survived | Directed step |
|---|---|---|
| `directory-fsync` | ext4 commits a new file's name with the file's own `fdatasync`: on an image, such a file survived without any directory fsync. No power loss on ext4 needs the guard; POSIX does. Its first version also disabled a checkpoint's fsync, which is now `checkpoint-fsync` | Directory fsyncs stall, and the power loss deletes the segments created since |
| `wait-for-log-fsync` | From reading: a segment that fills, or a store sync just before the power loss, leaves no acknowledged write to lose | The stall starts on a nearly empty segment, and ends between two store syncs |
| `state-fsync` | The shuffle put the power loss first, and a slow machine left no time for a second one | `power-loss-after-compaction` waits until the log has lost the write |
| `ts-shared-floor` and two others | They needed a race between random readers. Running them for 120 s only improved the odds | `overtaken-tab` |
| `ts-time-proof`, `ts-time-nonce` | A saturated Node.js accepted only 99 and 177 answers in those runs, none for the reader that matters | `client-sleep` waits for a proof to replay, and then runs both readers itself |
| `log-recovery` | It did not survive, but waited 3 minutes for a node that had exited | The wait ends at the exit |

Listing the origin's fsyncs and repairs showed three more guards without a mutant: `checkpoint-fsync`, `term-file-repair` and `recovered-log-fsync`.
The last needs an entry that stays in the page cache across a restart, in a segment that nothing syncs afterwards. It survived four designs:

1. The previous leader won again, and appended its remaining entries to that segment.
2. We suspected ext4's ordered data mode, and mounted with `data=writeback`. That was not the cause, but stays as the harsher setting.
3. The followers elected one of themselves, which opens a new segment. That was reported once in two runs with a working election. Probably
   the last write had filled the segment, so that the stalled fsync was that of an empty one.
4. A leader kept from resigning was to commit the one entry alone. Nothing was reported, and we did not find out why.

The third design with a seal before the stall was reported in both of its runs.

`directory-fsync` disables the fsyncs after a term file's rename and after a truncation too. No schedule exposes those two alone.

## The floor of background requests, again

The earlier fixes had left two ways to raise a floor that no lookup had returned: a root comparison with a lead of over 5 s, and a directory refresh
that the answering mirror serves from a newer version. `background-requests` failed four lookups on its first run (seed 700, both clients), after
48 minutes of random schedules had passed. Now only a returned answer raises the floor. That seed passes, and five mutants each restore one way.

## A port that browsers block

In seed 805, TypeScript clients failed 27 lookups while an honest mirror was serving. It had drawn port 10080, to which `fetch` refuses to connect. The same would
happen to a volunteer, unnoticed, because the origin audits with the Java transport. The origin now refuses such URLs, and local clusters draw higher ports. The
port does not follow from the seed, so we did not repeat the run.

## Two more failures of the check for 0.4.0

Seeds 800 to 815, 817, 823 and 825 ran on 24 cores, up to nine at once beside mutants and builds. That was too many: the load average passed 300.

In seed 813, a TypeScript client with one mirror gave up after 5.3 s of network errors. Half of the mirrors had been killed, and that one
answered its probes within 0.5 s. A mirror with a late timer limits new connections, which would explain it, but the history had
only the error's class. It now has the message too. We have neither reproduced nor fixed this.

In seed 814, `power-loss-after-compaction` waited in vain for a compaction. `checkpoint-crash` had killed the receiver of that node's
checkpoint, which suspends compaction for 5 minutes. The scenario now restarts the nodes first. It passes and still exposes its mutant, but has not run again in that order.

All but the last two seeds ran the fourth design of `power-loss-after-restart`, and seed 816 was never started.

## Strictness that tests had lost

- The log entry fuzzer exempted compressed entries from its round trip, by decoding the same input twice. It compares values again.
- A catch-up of 101 s had passed, because a mirror that was down is exempt from the 60 s bound. `isolated-catch-up` now applies it.
- `--bursts` sent only refused transactions, so no burst's compressed fragments reached a mirror. It now also sends one that deletes its own records.
- The cache test that allows 10 missing entries stays: the index is set-associative with a random hash, and every entry found is still compared.

## Why the scenarios missed the faults of 0.4.0

Release 0.4.0 passed 3.8 hours of schedules. Independent checks then showed a removed review in several ways, and lost an acknowledged
write. Running longer would not have helped, for four reasons.

| Cause | Examples |
|---|---|
| **Each scenario was written for a guard that existed.** Mutants measure whether the checker sees a missing guard. They cannot show a guard that nobody thought of | One damaged disk at a time, which was the vote gate's own fault model. Every restore waited until all honest mirrors were current. No scenario paused a client process |
| **Faults had one dimension.** The seed chose the order and the durations, but never combined two scenarios | A stale answer needs a wrong clock, withheld time, a replay and five minutes at once. `client-sleep` had three of those, with a signer in reach |
| **All clients saw the same network, and had no past.** Clients with wrong clocks had no state; those with state had correct clocks; none had a session store. Nothing could hide the origin from one client, or make an honest mirror busy | The stored proof after a worker restart; a client that stays with a mirror on the old key; the 5 s give-up, which appeared once by chance and was not understood |
| **The checker's excuses copied the README's limits, which copied the implementation** | Any stale answer on a slow clock during a quorum loss: the totals counted 12, and nobody asked whether they were necessary. Any answer from a stolen key, for ever: 10,174 |

## Composing faults

**Devices.** A cluster has one state at a time, and a scenario takes a minute. Faults on the client's side need no cluster of their own, so
each device has a virtual network in its transport, and 96 of them try different combinations in that minute. A virtual mirror costs a URL,
so a device can have 1,400. A thief needs no origin either: it signs an honest answer again. The cost is that connections, TLS and a browser's
limits are not exercised, and that TypeScript's requests pass through a pipe.

**Nested faults.** A fault of nodes is a function around an inner action, so any list of them composes. That replaced nine scenarios. The fixed
ones that remain are interleavings, or single draws that a mutant needs within two minutes.

**Excuses from evidence.** The history now has each device's clock steps, time requests and proofs, and whether each node proves the time.

| The checker excused | Now |
|---|---|
| A stale answer on any slow clock during a quorum loss | Only the assumption of docs/guarantees.md, and only by the size of the clock's error |
| A failure on any fast clock during a quorum loss | Only if the witness had no proof, and the error exceeds the root's remaining life. New: a wrong clock that never had a proof, and an unobserved set-back, which now fail instead of guessing |
| A stolen key until the client had seen the recovery | Also no longer than its hourly check, if only honest nodes could answer that |
| Every client's failures from the theft of a key | Only those of a client that has accepted a forged version |
| A mirror under any fault, for the whole scenario | Only one that misbehaves. A restarted or paused one is a witness while it serves and has its shards |

Still excused: the last 5 s of a root's life, a node below the client's floor, clients without any honest node, and the 60 s bound for a node
under a fault. The outcome journal is the one part of a data root that the replay takes from the network.

**What it found on the product of 0.4.0,** without direction, on a busy machine. Times are from the start of a run.

| Fault | Scenario and seed | Found after |
|---|---|--:|
| A lookup gives up while the only honest mirror is briefly busy, behind or blocked | `random`, 3 and 1 | 27 s, 73 s |
| A paused Node.js process dies on its state file | `random`, 1 and 3 | 42 s, 121 s |
| An expired root after a worker restart, with a reachable origin | `random`, 3 | 168 s |
| An expired root on a slow clock without a signer | `random`, 3 | 176 s |
| A client stays on a recovered key | `random`, 1 | 299 s |
| A drill locks a client out | `random-nodes`, 6, 4 and 5; `random`, 3 | 27 s, 65 s, 349 s; 310 s |
| A restore takes a lagging mirror's version | `random-nodes`, 5 and 6 | 157 s, 183 s |
| Not known before: after a clock is set back, Java never asks an origin node that had failed | `random`, 1 | 398 s |
| Several damaged disks fork the history | `random-nodes`, 8 | About 170 s; not in the 24 minutes of seeds 4 to 6 |

It did not find the old key's victory in a restore: seeds 5 and 8 drew it, both with restarting mirrors, and we do not know why it lost there.
Faults that only cost requests or time (during an outage, in a busy region, after a block page, among 1,400 mirrors) need the bounds of their
fixed scenarios. Each fixed scenario for these faults fails on 0.4.0. In `paused-state-holder` that is the process's death; the floor's return
was seen only in the mutants, and Java's unbounded wait violates nothing in 25 s.

The weights are not independent of this knowledge. Seed 1 ran ten minutes without a stale answer, so replays, slow clocks and the number of
devices were raised before seed 3. Independent draws for five disks give the losing combination about once in 35 disk faults (calculated), so from
seed 8 each feature is switched for all nodes first.

**What it found in the fixes.**

| Scenario | Fault |
|---|---|
| `restore-after-expiry` | The restore waited for the restarted mirror, which meanwhile followed its lagging peers back by 11 versions. Fixed |
| `random`, seed 11 | One lying "no signer" shortened the wait for the origin's proof to 500 ms, and a client accepted an expired root. The wait is now 1.2 s; no fixed scenario directs it |
| `random`, seed 11 | Three mirrors that replay one expired root ended a search after 5 s, before it reached the honest mirror. The rule is [removed](client-policy.md#expired-roots), and `colluding-mirrors` passes |

**Wrong guesses.**

- `block-page` and `hidden-honest-mirror` first passed on 0.4.0. Demotion matters only if other mirrors are dead, and a second pass is slow only
  if they drop requests instead of refusing them.
- The 60 s bound took replaying virtual mirrors for honest ones, and reported them.
- With three of five disks empty, overriding the gate on the two intact nodes left no majority. The schedule now overrides every waiting node.
- A clock step forward looks like sleep, so a client must keep it after the step is undone. The excuse sums such steps.

## Restored checks

| Excuse of release 0.5.0 | Now |
|---|---|
| No 60 s bound for a device with any faulty mirror | Only a mirror that may replay is exempt. A node's fault only restarts the 60 s |
| A set-back extended the stolen-key deadline, and two thieves voided it | Removed. That exposed [a bug](bugs/set-back-delays-key-epoch-check.md) |
| The sum of all steps forward, or any unobserved set-back, excused a failure | Steps count with their sign. Only an observed set-back is left out, because the freshness check forbids following it |
| Any set-back between processes, and a failed time request of any age, excused a stale answer | Not with a boot clock, and only a request of the last 305 s |

`start-during-outage` failed with seed 2301: 7 time requests, against a limit of 6. That limit meant 5 mirrors and one origin node, and asking
only one origin node had let expired roots pass. The scenario now allows 5 requests to mirrors and 1 to each origin node.

A model that wrote none of these changes compared each with its predecessor.

| Check | Verdict |
|---|---|
| The 60 s bound (237f4b1) | Restored for every honest node |
| The stolen-key deadline (ec52c2a) | Restored, but its hour was longer than the clients' new intervals. It now follows both timers. `recent-recovery` reports the mutants `mirror-epoch-check` and `ts-mirror-epoch-check` |
| Undone clock steps (dae0a3e, b558b4c) | Narrower for unobserved steps, and still wider for an observed set-back. The earlier rule cannot return: a client that met it would accept an expired root after a suspension and a set-back |
| Time requests, 3 s in an outage (772780c), the workload (bc5a765), `FailoverTest` (4cf1fae) | The [first](bugs/k4-expired-root.md) [two](bugs/k7-policy-workload.md) are less strict, which freshness requires. The others are restored |
| Nine scenarios became random draws (87dc54a) | Less strict, since a full schedule could miss them. They are fixed scenarios again |
| Overriding the vote gate on every waiting node (237f4b1) | It stays. It needs a majority of damaged disks, and excuses no lost write |
| Journals from the network (21e6aed, 7dd36fa) | Unchanged and documented. Their contents are not derived, but every answer and repeated write is still compared |
| The recorded directory (397e96cd) | Less strict: it was skipped from 112 mirrors, not 120. It now holds 120, then with at most 5 origin nodes and no lost versions |
| `PurgeTest` (dd62d7f), `availability.test.ts` (ecc6c39d) | The same assertions, moved |
| The edit rate of `bench network` (efbc928) | A benchmark's default, which decides no verdict |
| The retargeted mutants `time-proof` and `ts-time-proof` | Both are reported as `fresh` |

These runs used the stricter checker, with 3 origin nodes on 4 busy cores.

| Seed | Schedule | Result |
|---|---|---|
| 4101 | `recent-recovery`, `missed-recovery-after-set-back`, `start-during-outage`, `undone-clock-steps` | Passed |
| 4102 | The nine restored scenarios | Passed |
| 2302 | `random`, 518 s; it drew no theft | Passed |
| 4103 | `random`, 437 s, changed to always draw a theft | Failed: 11 lookups despite a witness. Those printed were TypeScript's, with attempt timeouts while the median lookup in their process took up to 16 s. A lack of CPU is likely, but not shown. Not repeated |
| 4103 | `random`, 447 s, without that change and not confined to 4 cores (2be4d552) | Passed |
| 4104 | `key-rotation` with 120 mirrors | Stopped after 6 minutes, without a verdict. Its directory answers had a cursor at a limit of 120, so the limit is now 121; not run since |

A second reader, a model, checked the later changes, and wrote none of them.

| Check | Verdict |
|---|---|
| `ShardSizeTest.lowerQuotaIsAccepted…` (672123f3) | Stricter. It enables audits, and also requires the old assignment until the rebalancer runs. It fails if the enrolment scans the store |
| `OriginDisk` (56d86158) | As strict; read only. It still syncs every moved file and directory, and no longer those of running mirrors. It decides no verdict |
| The dry-run cases of `RestartedMirrorTest` and `SynchronizerTest` (e7fa1aa7) | Less strict, and not restorable: they called the removed dry run; read only. The lost property is a [known issue](bugs/saved-root-replaces-complete-version.md). Its expected failure uses a failing source, not a partial peer |
| `StolenKeyCheck` (2ec9ab13) | Stricter: no interval exceeds the earlier hour, and the mirror timer is new. It allows a whole period, so it does not enforce the later spacing of 30 minutes |
| The retargeted mutants `key-epoch-check` and `ts-key-epoch-check` (69deb146) | The same mutation: no timer expires. Both were reported as `authentic`, the second in one of two runs |
| The limit of 64 in `client.test.ts` (e23c8f32) | It omits aborted requests, of which five runs had none, and fails with a limit of 80. `origin-slots.test.ts` now counts every attempt, in virtual time |
| `OriginPolicyTest.slotHoldersAnnouncements…` (ea84e7aa) | As strict as its predecessor for later announcements, and fails if they are not charged. It omits a slot's first one, which is a [known issue](bugs/slot-announcements-exceed-budget.md) with an expected failure |

On two cores, `ts-key-epoch-check` survived a run beside a build, and `ts-mirror-epoch-check` survived both of its runs. In each, the slowed client also
got an honest node's time proof, and accepted no forged answer after its first lookup. So the checker was right, but whether these scenarios exercise the timers depends on timing.

## Earlier totals

| Runs | History | Answers | Acknowledged writes | Violations |
|---|--:|--:|--:|---|
| 16, at successive commits, Java client only | 2.3 h | 291,753 | 91,737 | 5 of availability: the disk faults above |
| 6 at `7f5f401`, first seed 100 | 0.9 h | 104,391 | 31,819 | None |
| 2 at `2bea663` | 8 min | 18,456 | | None |
| 3 with both clients, seeds 201 to 203; two ran every scenario but the long one, on 3 and on 5 nodes | 1.1 h | 182,027 | 38,759 | None |
| `chaos record` on separate machines: 56 mirrors with power losses, and 1,400 mirrors | 12 min | 9,226 | 5,515 | None |
| 8 at `2c0361f`, first seed 300 | 1.4 h | 169,771 | 34,307 | 1 of availability: the refused key rotation |
| 11 for release 0.2.0, first seed 400 | 1.7 h | 406,122 | 59,359 | 13 of availability: the only honest mirror |
| 8 with the narrower excuses, at successive commits: seeds 420, 502 and 504 to 509 | 1.3 h | | | 1 of availability: the starved TypeScript lookup |
| 17 for release 0.3.0, two with real power losses | 3.35 h | 687,371 | 96,834 | 2 of availability: floors that background requests raised |
| 6 after the first fix of those | 48 min | 224,648 | | None |
| 5 before release 0.4.0, seeds 700 to 704; a sixth, seed 702, was stopped unchecked | 19 min | | | 4 of availability: `background-requests` before its fix |
| 19 for release 0.4.0 | 3.8 h | 662,168 | 100,247 | 28 of availability: 27 from a port that browsers block, and one lookup that gave up after 5 s |

## Totals of release 0.4.0

These runs predate the [random scenarios](../docs/design/chaos.md#faults), and
[missed faults](#why-the-scenarios-missed-the-faults-of-040) that those find.
Nineteen runs of release 0.4.0 recorded 3.8 hours of history with both clients, on 24 saturated cores of one machine. They ran all 56
scenarios on 5 origin nodes, and the 54 that fit on 3, with full and partial mirrors. Two waited for the real 300 s expiry.
Their power losses are those of [disk images](../docs/design/chaos.md). Real ones, seven each for 3 and 5 nodes on separate machines, lost no write,
but were run only for release 0.3.0.

| Promise | Checked | Count | Violations |
|---|---|--:|--:|
| Authentic | Answers compared with the replay | 652,445 | 0 |
| | Directory roots recomputed | 20,443 | 0 |
| One history | Observed roots compared with each other | 940,514 | 0 |
| | Data roots recomputed | 7,726 | 0 |
| | Transactions seen through several records | 546,790 | 0 |
| Saved | Acknowledged writes read back | 100,247 | 0 |
| | Decided writes sent again | 10,849 | 0 |
| | Refused writes whose keys were read | 223,085 | 0 |
| | Catch-ups of all mirrors without an origin majority; the slowest took 57 s | 4 | 0 |
| Fresh | Answers checked for age; the oldest was 299.98 s | 672,876 | 0 |
| Monotonic | Answers compared with an earlier one | 572,729 | 0 |
| | Reads of a removed record's key | 3,073,438 | 0 |
| Available | Lookups answered | 662,168 | **28** |

Of those violations, 27 came from one mirror on a port that browsers block. The origin now refuses such a port, which is the only
change to the nodes or clients since these runs. The other was a client that gave up after 5 s on a mirror that shed connections; `interrupted-mirror` now tests that. One more run failed without a violation, because
a directed step of `power-loss-after-compaction` timed out; that scenario has been corrected.

Within the documented limits, clients accepted 10,174 answers from a stolen key. Without an origin majority, slow clocks
accepted 12 expired roots and fast ones failed 775 lookups. Another 4,918 failed while the client knew no honest, current node.
The 24,741 failures of confined clients, which have one possibly faulty mirror and 3 s, are not judged.

## A false start of the check for 0.5.0

One of the eleven runs first failed before its workload began: a mirror's port was taken, because that machine's ephemeral range
started at 16,384. We reserved the harness's ports on all machines, and started that run again with the same seed.

## Schedules during the work on 0.6.0

All ran on one busy machine, with both clients. None showed a lost write.

| Seed | Commit | Schedule | History | Answers compared | Result |
|---|---|---|--:|--:|---|
| 3101 | 78985359 | Fixed, 3 nodes, full mirrors | 2,186 s | 201,340 | Passed |
| 3104 | 5ba9b098 | Fixed, 5 nodes, partial mirrors | 2,586 s | 220,431 | Failed: the recorder omitted the directory's new partition. Not repeated |
| 3105 | 5ba9b098 | Random, 3 nodes | 1,555 s | 107,240 | Failed likewise, and on two lookups: [a wrong `Date`](bugs/origin-date-from-wrong-clock.md) and [an early rotation](bugs/past-recovery-adopts-rotation.md) |
| 3105 | 5c82fbd4 | The same, with those fixes | 124 s | 2,307 | Aborted: a paused mirror process disappeared without a log line. Cause unknown |
| 3105 | 5c82fbd4 | The same again | 1,659 s | 113,103 | Passed |
| 3109 | 5c82fbd4 | `random-nodes`, 5 nodes, 100 partial mirrors | 510 s | 30,881 | Passed |
| 3104 | 4a1e2fc1 | Fixed, in the new order; 5 nodes, partial mirrors | 919 s | 66,685 | Aborted during a restore, so no final audit confirmed its writes. The harness had synced a running mirror's files, and no longer does |
| 3104 | 56d86158 | Six of those scenarios, with both restores | 434 s | 39,845 | Failed on one lookup: [busy mirrors hid the honest one](bugs/busy-mirrors-hide-honest-one.md) |

## The check for 0.6.0

Seeds were fixed beforehand. All runs had both clients, and shared one busy machine. None showed a lost write or a wrong answer.

| Seed | Commit | Schedule | History | Answers compared | Result |
|---|---|---|--:|--:|---|
| 3104 | 9628575b | Every scenario but the long one; 5 nodes, partial mirrors | 5,527 s | 283,217 | Failed two expectations: [`busy-region`](bugs/empty-retry-budget-repeats-busy-mirrors.md) and [`block-page`](bugs/probe-backoff-keeps-client-on-origin.md) |
| 5100 | 02fbdab4 | Fixed, 3 nodes, full mirrors | 2,212 s | 126,734 | Passed |
| 5101 | 02fbdab4 | Fixed, 3 nodes, partial mirrors | 2,147 s | 116,958 | Failed `busy-region` |
| 5102 | 02fbdab4 | Expiry, 3 nodes | 397 s | 9,308 | Passed |
| 5103 | 02fbdab4 | Random, 3 nodes | 2,245 s | 101,762 | [Failed 7 lookups](bugs/starved-client-fails-lookups.md) |
| 5104 | 02fbdab4 | Fixed, 5 nodes, full mirrors | 2,185 s | 126,946 | Passed |
| 5105 | 02fbdab4 | Fixed, 5 nodes, partial mirrors | 2,240 s | 116,453 | Failed 1 lookup |
| 5106 | 02fbdab4 | Expiry, 5 nodes | 410 s | 11,853 | Passed |
| 5107 | 02fbdab4 | Random, 5 nodes | 2,196 s | 93,458 | Failed 4 lookups |
| 5103 | 23a86651 | The start of that schedule with more CPU, as a diagnosis | 441 s | 20,912 | Failed 1 other lookup |
| 5107 | 23a86651 | Likewise | 753 s | 37,236 | Passed, which does not clear the failed run |

An independent tester of the core, a model, wrote another recorder and checker, with 18 kinds of fault. Its self-test caught all 23 altered histories in the last two runs.
It only counts a node's documented exit on a disk too stalled to store its term; it reported one as a violation in the first run, before that change.

| Seed | Commit | Nodes | Answers | Acknowledged writes | Result |
|---|---|--:|--:|--:|---|
| 1 | 9628575b | 3 | 19,620 | 21,292 | That exit |
| 2 | 9628575b | 5 | 21,385 | 31,595 | Passed |
| 3 | 9628575b | 3 | 512 | 3,395 | Aborted: one fault could not be injected, and was removed |
| 3 | 9628575b | 3 | 14,903 | 31,925 | Passed |
| 4 | 9628575b | 5 | 23,687 | 32,715 | Passed |
| 51 | 02fbdab4 | 3 | 49,189 | 58,978 | Passed |
| 52 | 02fbdab4 | 5 | 48,583 | 61,901 | Passed |

Of the mutants, only three ran for this check. The checker caught `key-epoch-check`. On two cores it missed `ts-key-epoch-check` in one of two runs and
`ts-mirror-epoch-check` in both; with more cores it caught both, once each.

The check for 0.5.0 had eleven runs at f9bf40ec: 58 minutes, 260,255 lookups and 32,842 acknowledged writes, with no violation. It predated the page file, shard splits and store format 2.

## The scenarios, the workload and the checker's exceptions, at `7a349fac`

Scenarios marked \* need `--loop-disks`, and those marked † `--breakpoints`.

### Random scenarios

`random` draws one value of each dimension below, nests those faults, and lets 48 devices per language take one step inside them.
`random-nodes` has only the last four dimensions and no devices, and takes a third of the time. The progress output names each draw.

| Dimension | Values besides none |
|---|---|
| Theft | The devices' mirrors get the online key, and keep using it after a recovery |
| Time | Every wall clock jumps 310 s or 65 minutes |
| State file | A process stops for 25 s between reading and writing it, while another accepts newer versions |
| Key | A rotation or a recovery, sometimes with the leader killed straight after |
| Mirrors | A third or all but one misbehave. One process is paused, or killed twice with some disks wiped |
| Shards | A forced or a requested split |
| Origin | One of the three below |

- **Outage.** Any of: a restore drill, one clock 10 minutes off, a full or one-way partition, and a pause, kill or reboot of one to
  all nodes. Each selects its own nodes.
- **Disk loss.** Up to a minority misses the last writes, and all nodes are killed. Each returns early or late, with or without a
  reboot, and with an intact, old, empty, torn or damaged disk. One copy of each write remains. The schedule overrides the vote gate only if
  a majority of the disks is damaged.
- **Restore.** All origin disks are lost. The backup can lack a key epoch, and a source can sign with the old key. Up to all mirrors but one
  lag; the others can restart, and every root can expire. Or the backup is current, and the restore is a recovery. Writers stop first.

A **device** is a real client with its own state file, clocks and view of the network: the origin nodes, and 1 to 1,400 virtual
mirrors in front of the real ones. It has either a session store, as the extension does, or a boot clock. It lives for six steps on average. A step has one to three lookups, and draws each of these:

| Of a step | Values |
|---|---|
| Restart | None, the worker without its session store, or the process |
| Clock | Unchanged, correct, from a minute to 400 days off, or set back to the recorded answer. The device is awake or asleep during a jump |
| Faulty mirrors | None, the last one that answered, all but one, or all |
| Their fault | Replay a recorded answer, sign with a stolen key, 429, 503, 409 "behind", a block page, refuse or drop. At most 40 drop |
| Their time | Proofs are relayed, refused or dropped. `Date` is true, the device's, the recorded root's or absent |
| Honest mirrors | With or without a signer. Busy, behind, blocked or refusing for one request, 2 s or 8 s |
| Origin nodes | Reachable, refusing or dropping |

### Fixed scenarios

These are interleavings that chance would not reach, and draws of the random scenarios that a mutant or a past fault needs.

| Origin scenario | Fault; a third of the mirrors misbehave meanwhile |
|---|---|
| `pause`, `kill` | SIGSTOP or SIGKILL for the largest minority, usually with the leader |
| `crash-loop` | One node is killed four times during its start-up |
| `partition` | The leader's minority is cut off from its peers. Clients still reach it |
| `one-way-partition` | Every byte from a minority, or to it, is blocked |
| `full-partition` | Every node is cut off. Honest mirrors must still get the last acknowledged write |
| `flapping-links` | Each link is repeatedly opened, blocked, or blocked for responses only; held bytes arrive late |
| `lossy-links` | Raft links have 150 ms and 3% loss, and every node is offered more writes than they carry. The leader is cut off, and the next one killed. A stable leader's versions must be at most 5 s apart. It runs only under `finchpost emulate-network --` |
| `majority-loss`, `long-majority-loss` | A majority is down for 5 to 20 s, or for 320 s. The second runs only when named |
| `majority-restart` | All nodes are killed, and a bare majority without the leader must continue |
| `isolated-restart` | All nodes are killed straight after a write, and restart without peers. Each must serve reads; one of them, and every honest mirror, that write |
| `isolated-catch-up` | The same while all mirrors are down or paused. They must then catch up within 60 s without a majority |
| `cluster-crash` | All origin nodes and mirrors are killed, and the restart markers are deleted |
| `stalled-signing`† | The leader commits transactions, but proposes no seal for 6 s |
| `leader-clock` | The leader's clock is 10 minutes ahead and behind, finally with a minority down as well |
| `old-disk`, `old-disk-reboot`, `empty-disk`, `torn-log`, `damaged-log`, `old-and-empty-disks` | Only a bare majority has the last writes. It is killed, and its first node to return has lost them. In `old-and-empty-disks` all nodes reboot, and two have lost them |
| `checkpoint-crash` | The receiver of a checkpoint, or every sender, is killed during the transfer |
| `file-size-limit`, `full-disk`* | Writes fail with EFBIG or ENOSPC on a minority or on all nodes. Nodes that exit are restarted |
| `election-write-error` | Every node's write of its term and vote fails part of the way through |
| `power-loss`*, `power-loss-override`* | All nodes lose what they had not fsynced. In the second, a majority continues without the leader by overriding the vote gate |
| `power-loss-after-checkpoint`*, `power-loss-after-compaction`* | The power fails once a node has installed a checkpoint, or every node has deleted the log entries of a write |
| `power-loss-after-restart`*† | A majority is killed before an fsync, and restarts from the page cache. It elects a leader and commits writes, and the others continue without that leader after a power loss |
| `power-loss-during-directory-fsync`*† | Every fsync of a directory stalls, and the power loss removes the log segments created since. POSIX allows that; ext4 never does it |
| `power-loss-during-fsync`*† | A majority's fsyncs stall for 8 s before the power fails, and only that majority returns |

| Election scenario† | Interleaving |
|---|---|
| `vote-during-append` | A vote request reaches a follower between the term check of an append and the append itself |
| `stale-winner` | An election's winner stalls until it is a candidate in a later term |
| `forgotten-vote` | An old disk forgets a vote, and another candidate asks for one in that term |
| `deposed-leader`, `old-disk-candidate` | An old disk forgets a whole term. The previous leader then sends entries, or the node itself seeks election |
| `forgotten-acknowledgement` | One of five acknowledges entries, forgets them and passes the vote gate without the leader. After an election, a second node acknowledges them |
| `unstored-term` | A follower of five cannot store a term, receives its entries, and restarts into the previous leader's |

| Operator scenario | Steps |
|---|---|
| `key-rotation` | A rotation or a recovery under load, sometimes with the leader killed straight after |
| `missed-rotations` | A client that knows only mirrors misses 3, 5 or 34 key epochs, and returns when all mirrors but one lie |
| `misissued-roots` | The real key signs roots for another network, a retired epoch, the future, and a tree out of order |
| `stolen-key` | An attacker at one node's address signs an old backup from version 2^61, which mirrors and clients follow. It keeps running after the recovery |
| `restore` | All origin disks are lost once the mirrors have the last write. The backup lacks a key epoch, writes, removals and a mirror's revocation |
| `restore-old-signer`, `restore-after-expiry` | A source signs a huge version with the backup's key; or the only current mirror restarts 310 s into the outage |
| `restore-recovery` | All origin disks are lost, and a current backup is restored as a recovery |
| `restore-drill` | A restore while the origin signs. Unless it is refused, a client reads from both |
| `node-replacement` | A live or dead node is replaced, a minority of the others dies, and the first node rejoins with an empty disk |

| Archive scenario | Before every origin disk is lost under load | Also lost |
|---|---|---|
| `archive-restore` | A key rotation after the base backup | Every mirror |
| `archiver-kill` | The archiver is killed, and the key is rotated. Mirrors supply the rest | |
| `archiver-pause` | The archiver is paused for 4 to 6 s. The operator confirms an older version | Every mirror |
| `archiver-full-disk` | Its writes fail with EFBIG, and it catches up. The first restore finds a truncated segment, and must refuse | Every mirror |
| `archiver-compaction` | It is paused until every node has deleted the next entry, and takes a new base | Every mirror |
| `archive-random` | Any combination of these | |

After such a restore, writers send their last 200 transactions again, and the scenario reads the audit trail, the company names and a takedown.

A *directed step* waits for a fault to take effect. If one times out, the report names it and the run fails.

| Mirror or client scenario | Fault |
|---|---|
| `every-behavior`, `all-mirrors-lie` | No mirror is honest: they have all behaviours at once, or the six that falsify answers |
| `mirror-corruption`, `mirror-file-size-limit`, `mirror-clock` | A flipped bit in any file but the key; failing writes; clocks that are minutes or months off |
| `mirror-kill`, `mirror-pause` | One process is killed twice with some disks wiped, or paused for 5 to 40 s |
| `withheld-version` | All mirrors but one withhold versions from it, the origin dies, and they start to lie |
| `overtaken-tab` | A tab asks a frozen mirror again after another tab has accepted a newer version |
| `background-requests` | A client's only honest node is a partitioned origin node. Mirrors show newer versions to its probes, root comparisons and directory refreshes, but not to its lookups |
| `client-sleep` | All mirrors freeze, and every wall clock advances 7 minutes while the clients sleep |
| `slow-clock`, `rewound-clock` | An expired answer is replayed to a slow clock without a signer; or after a worker restart and a set-back, with a reachable origin |
| `colluding-mirrors` | All but one of 40 or 1,400 mirrors replay one expired answer, and no origin node is reachable |
| `paused-state-holder` | The state file's fault above. A mirror then replays a version from the pause |
| `missed-recovery` | A client's only mirror keeps a stolen key for an hour after the recovery |
| `missed-recovery-after-set-back` | The same with up to 40 such mirrors, and a clock that is set back by 10 of the 65 minutes, with or without a restart and a boot clock |
| `recent-recovery` | 310 s after a recovery, the origin must reveal it despite 100 such mirrors, and another mirror without the origin |
| `rewound-clock-within-boot` | An expired answer is replayed without a signer, after a set-back between two processes of one boot |
| `undone-clock-steps` | Without a signer, the clock twice steps 200 s forward and back between processes. Every lookup must succeed |
| `start-during-outage` | With every origin node down, a starting client must succeed with at most 5 time requests to mirrors, and 1 to each origin node |
| `interrupted-mirror`, `hidden-honest-mirror` | The only honest mirror is busy, behind or refusing for 8 s; or is one of 1,400, and sheds its first request |
| `busy-region`, `block-page` | Three quarters of the mirrors answer 503, and may get only a quarter of the attempts again; a proxy sends HTML for 8 s, after which lookups must leave the origin |

| Shield scenario | Fault |
|---|---|
| `lying-shields`, `silent-shields` | Every shield falsifies answers, or stalls. Some devices have no other mirror that answers |
| `shield-clock` | Their clocks are 10 minutes slow while an expired answer is replayed to a slow clock, and then 10 minutes fast |
| `revoked-shield` | It stays in every configuration, and must not sign again after a clock step |
| `stolen-shield-key` | An expired answer is replayed with a delegated time that agrees: by a stolen key, under a later or a self-signed delegation, by another key, or to a client that did not ask for one |
| `outage-with-shields` | Every origin node is down. New and restarted clients must succeed, also on a clock that is an hour slow |
| `recovery-with-shields`, `recovery-with-unreachable-shields` | All mirrors keep a stolen key. A shield must reveal the recovery after 310 s, or else the origin after an hour |

### The workload

| Participant | Purpose |
|---|---|
| Four ordered writers | Multi-company transactions with preconditions, overwrites and deletions. They retry unknown outcomes at once |
| One writer per origin node | Keeps writing to that node whatever its state, and retries unknown outcomes only at the end |
| Three browser tabs | Know every node, share a state file, and restart |
| Three roaming clients | Take one version floor from mirror to mirror, with a quarter of the responses delayed by 1.5 s |
| Clients with wrong clocks | Start without state, minutes or 400 days off, and then step their clock |
| Confined clients | Know one random mirror, so they cannot avoid a faulty one. Some get forged roots, forged trust chains or replayed time proofs |
| Three single-node clients | Know one random mirror or origin node, and must succeed if it is a witness |
| A directory reader | Reads the whole directory from a random mirror, with the roaming clients' floor. Its one query holds up to 120 mirrors |
| Probes | Record the root and the shards that each node serves, whether it proves the time, and the outcome journal |

Every reader but that of the directory exists in both languages. Writers also repeat old, decided transactions. Each transaction leaves one record that nothing
overwrites, and a final audit reads them all. The load is about 45 lookups per language and 20 transactions a second.

### The checker

| Promise | Violated when |
|---|---|
| `authentic` | An accepted root is not signed by its epoch's key, or a result or cursor differs from the replay, which recomputes the indexes too. A directory differs from its signed root or from the operator's changes. A client accepts a stolen key after an answer of a later epoch, or after a key-epoch check had to succeed |
| `one_history` | A version has two signed roots, or a data root differs from the one recomputed from the replay |
| `atomic` | An answer shows part of a transaction, or an acknowledged one had an unmet precondition |
| `saved` | An answer or the audit lacks an acknowledged write, or its version was signed over 2 s after the acknowledgement. A restore from an archive loses a version that any node had served, or an entry of its audit trail |
| `at_most_once` | A repeated transaction gets another outcome or version |
| `refused` | An answer has a value of a refused transaction |
| `removed` | An answer shows a record that was removed by its version, or by one that the client had returned |
| `fresh` | An accepted root is over 300 s old, a root is dated after it was seen, or an honest node lacks a write after 60 s |
| `monotonic` | A client accepts a version below one that it had returned before that response arrived |
| `available` | A lookup fails despite a witness, or an expectation is not met |

Availability is judged without latency limits, so a busy machine does not change the verdict.

- A **witness** is a node that the client knew, and that answered every probe around the lookup, or its last 30 s, with a
  root that the client could accept and that was fresh for 5 s more. It has the first half of that time to reach the client's floor. A mirror must not have misbehaved, and other such nodes must hold any shard that it lacks.
- An **expectation** is a condition that the schedule waits 3 minutes for. During a minority's fault, writes
  must succeed. After every scenario, each origin node must be ready, each node must serve a new write
  to a real client, and each mirror must hold its shards again. No node may exit, except an origin node on a
  disk error, and no honest mirror may be delisted. An unmet expectation ends the schedule.

These results are no violation. The report counts all but the missing writes. A clock step is **observed** if a running client or a boot clock spans it.

| Result | Only if |
|---|---|
| A stale answer | The client asked in vain for a proof within the last 305 s, and no origin node that it could reach gave any. Its clock was set back unobserved since its last proof; or it never had one, and a `Date` header guessed its error. That error explains the whole excess |
| A stale answer of a device with shields | Its mirror had a shield's key with a delegation from before the expiry, and the device's evidence was slow by the whole excess |
| A failure of such a device with a witness | That witness had no proof of the origin for it. It reached no shield's proof either, or its evidence was fast by the root's remaining life |
| A failure with a witness | That witness had no time proof for the client. The device never had one, and its clock is over 4 s off; or its estimate of the present is slow, or is fast by the root's remaining life |
| A failure without a witness | Always. A client with a forged floor has none until the recovery |
| A failure of a client without any honest node | It is confined to one mirror with a 3 s timeout, or is a device whose nodes are all faulty |
| An answer from a stolen key | The client has accepted no later epoch, and no check had to succeed 5 s earlier. See below |
| A served version that a restore loses | The archiver was stopped, every mirror was lost, and the root was withheld until 4 s after the recovered version |
| An acknowledged write that a restore loses | No node had served its version, or as above. It must then apply when it is sent again |
| An answer that is not compared with the replay | A write to one of its companies stayed unknown to the end; its version was lost; or it is a directory answer with a cursor |
| A write that is missing after 60 s | The answering node replays answers to that device, or was itself under a fault within the last 60 s; or the origin lost its majority, and no node served the write 60 s earlier |

A key-epoch check must succeed at a lookup with a source of the recovery, one interval of true time after the recovery and after the last forged answer without that source.

| Source | Interval |
|---|---|
| An honest, reachable shield serves the new epoch | 5 minutes. The other rows then do not apply; without such a shield, the last is 5 minutes longer |
| Every other configured mirror is honest and serves the new epoch | 5 minutes |
| A reachable origin node serves it | 3 s per configured mirror, or 5 minutes doubled for each answer but the first without a reachable origin majority. The larger applies, within 5 minutes and 1 hour |

A device's estimate is the later of its wall clock and its last proof, carried forward with every clock step except an observed set-back.
An undone step therefore excuses nothing, unless the client observed the set-back. It cannot follow that one: its clocks read exactly as
after a suspension and a set-back, where following it would accept an expired root. A boot clock does not help, because it stops in a paused virtual machine.

## Each mutant's last result, at `7a349fac`

`tools/chaos/test-mutants` disables one guard at a time. Those with a `test` in `mutants.toml` must fail that test. Of the others, the checker reported all but those below the table: those marked † on builds shortly before
release 0.5.0, `mirror-epoch-check` for release 0.6.0, those marked ‡ after it, and the others for release 0.4.0. Those marked * are disabled in each client.

| The checker reports | When this guard is disabled |
|---|---|
| `authentic` | `root-signature`*, `trust-chain`*, `network-id`*, `key-epoch`*, `proof-hash`*, `pruned-subtree`*, `leaf-without-value`*, `leaf-order-and-surplus`*, `key-epoch-check`*†, `mirror-epoch-check`*, `shield-epoch-check`*‡, `check-without-shield-response`*‡, `restore-running-origin`† |
| `one_history` | `vote-gate-term`, `vote-gate-append`, `vote-gate-candidacy`, `term-recheck`, `acknowledgement-expiry`‡, `stored-term` |
| `atomic` | `whole-transaction` |
| `saved` | `vote-gate-position`†, `restart-marker`†, `report-quorum`†, `unproven-reporter`†, `every-fsync`, `state-fsync`, `directory-fsync`, `wait-for-log-fsync`, `recovered-log-fsync`, `wait-for-signature`, `restore-version`‡, `archive-gate`‡, `archive-gap`‡ |
| `at_most_once` | `deduplication`, `restore-outcomes`† |
| `refused` | `stored-refusal`, `unknown-outcome-in-client`, `unknown-outcome-in-log`† |
| `removed` | `restore-roll-forward`‡ |
| `fresh` | `root-age`*, `future-root`*, `time-proof`*†, `time-nonce`*, `sleep-detection`*, `cluster-time`, `stored-proof`*†, `date-header`*†, `proof-after-restart`*†, `delegation-signature`*‡, `delegated-signature`*‡, `delegation-interval`*‡, `unrequested-delegation`*‡, `device-evidence`*‡, `delegated-as-evidence`*‡, `fallback-with-shields`*‡ |
| `monotonic` | `version-floor`*, `stored-floor`*, `shared-floor`*, `floor-at-acceptance`, `paused-writer`*† |
| `available` | `recovery-voids-floor`*, `probe-floor`*, `refresh-floor`*, `log-recovery`†, `checkpoint-fsync`, `term-file-repair`, `restore-key-epoch`† |

No scenario exposes `election-recount` or `flush-before-reply` any more; `RatisGuardsTest` catches both on a stub of Ratis. The TypeScript forms of `paused-writer` and `key-epoch-check` survived
their last run, on a busy machine.
`stored-term` is redundant, and is reported only together with the restart marker. Java's `future-root` is listed as redundant with the time bound, but its last run reported it alone.
`directory-fsync` disables the fsyncs after a new segment, a term file's rename and a truncation together. Only the first is exposed.
