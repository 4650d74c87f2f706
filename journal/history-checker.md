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

None gave a wrong answer or lost an acknowledged write. All five were failures to recover or to answer.

| Scenario | Fault | Fix |
|---|---|---|
| `file-size-limit` | When the write of the term file fails, Ratis still renames the partial file over the good one. The node could never start again. `election-write-error`, written to reproduce it, disabled all three nodes at once | A partial term file is repaired at start-up, and a partial membership file is reloaded from the log |
| `mirror-file-size-limit` | RocksDB keeps a write error for ever. The mirror stayed up and forwarded, but never stored another version | The store reopens after a failed commit |
| `mirror-corruption` | A flipped bit in `monthly-traffic` stopped the mirror from starting, even without a cap | It warns and estimates the count |
| `mirror-corruption` | A flipped bit in `CURRENT` named a missing manifest, which was not classed as corruption. The mirror served nothing | A missing file is corruption, so the store is replaced |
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
