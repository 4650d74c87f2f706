# The client's time

The rules are in [docs/design/time.md](../docs/design/time.md), and the origin's side in [cluster-time.md](cluster-time.md).

## Problem

Freshness compares a root's timestamp with the present. A device whose clock is a day slow would accept a
day-old root, and one that is a year fast would reject everything. The client needs an upper bound on the
present that mirrors cannot lower.

## Options

| Option | Wait for a new client | Weakness |
|---|---|---|
| Device clock | None | A slow clock accepts stale roots |
| Newest root of several mirrors | None | They can all be frozen |
| Nonce signed by the origin, asked directly | 450 ms from another region | Every browser start reaches the origin |
| Nonce relayed by a mirror, after the lookup | 150 ms, or 270 ms without an origin node in the region | Sequential |
| **Nonce relayed by a mirror, beside the lookup** | 120 ms, or 240 ms | One small request per raced mirror |
| Regional time servers with delegated keys | 120 ms | Any one stolen key sets every client back |

The waits are round-trip counts at 30 and 150 ms. Only the option in bold was built. In a run with 120
mirrors, time attempts took 120 to 150 ms in the five regions with an origin node and 240 to 270 ms in the
other three, with 4 exceptions among 359. The proof therefore sets a new client's wait, and with it the
network's p99 ([tail-latency.md](tail-latency.md)).

The first time search hedged on its own schedule, to its own mirrors. In a collapsed run at 150,000
lookups/s it made 8 attempts per lookup. Since then it only follows the lookup until an answer waits for it.

## The first fallback: hard to enter, and unsafe inside

Without an origin majority nobody signed time, yet lookups had to continue for five minutes. Up to 0.4.0 the client then
used its own clock, raised to the newest root. Every defect that we found was a way to enter that state too easily or stay in it:

| Defect | Found by | Fix |
|---|---|---|
| An offline device failed the search, and trusted its clock when it came back | Writing the second client from the policy | The fallback needs an authentic root |
| An idle client never left the fallback | The same | It expired after 30 s |
| The attempt that completed the last pass, on the last origin node, was not awaited | A test with a clock one year fast | It was awaited |
| A `Retry-After` from a shed lookup made the time search skip that origin node | Reading the code | Time searches ignore it |
| The fallback outlived the outage: a fast clock rejected 3 s old roots | The history checker, after a power loss | A root 5 s newer than any at its start ends it |

So we required 32 mirrors and every origin node to fail first, and accepted a wait of 9 to 12 s. That was the wrong guess:
it guarded the entrance and left the state itself unsafe. Mirrors that refuse time requests open the entrance whenever
the origin is out of reach, and a clock 60 s slow then accepted a root of 310 s, although the device had seen a proof minutes
earlier. The extension had a second hole: a proof restored after a worker restart was carried by the wall clock alone, so
a step back of the right size passed with the origin reachable.

## The second fallback: quick to enter, and safe inside

Without a signer, a correct clock cannot be told from a slow clock plus a replay. The new rules shrink that case instead:

| Rule | What it closes |
|---|---|
| Store each proof with the wall clock's reading | Any constant error |
| Take the larger of that and the wall clock | A fast clock that was corrected meanwhile |
| A device without a proof needs an agreeing `Date` header | A liar must guess the error within 5 s, and requests do not reveal it |
| Add each observed divergence to the stored proof | Sleep that a later step back would hide; a step back followed by a restart |
| Await a proof unless a monotonic clock covered the gap | The restored proof |

Three choices differ from our first plan:

- **Refuse, do not raise.** An authentic timestamp later than the estimate used to raise the estimate. But it shows that the clock is
  slow by an unknown amount, and a replay of that very root then looks new for ever. The cost is that a device with a reset clock
  fails explicitly while no signer is reachable.
- **Drift is capped at 60 s.** At 100 ppm, a proof of 35 days would make every root look expired, so an old client with a correct
  clock would fail where a new one works.
- **The outage is not stored.** A stored outage plus a clock set back would skip the search although the origin is reachable. A
  restart costs at most six requests instead.

First lookup of a new client, three alternating runs of each release against one cluster of 3 origin nodes and 8 mirrors
of the new release, on loopback and a busy host. The command's times include about 2.4 s for starting a JVM on that host.

| Origin nodes | Client | 0.4.0 | Time requests | Now | Time requests |
|---|---|---|---|---|---|
| Healthy | TypeScript | 75–93 ms | 3 | 96–144 ms | 2–3 |
| Healthy | Command | 2.3–2.7 s | 6–8 | 2.4–2.8 s | 2 |
| All paused | TypeScript | 12.1 s | 11 | 1.28–1.30 s | 5–6 |
| All paused | Command | 11.4–11.5 s | 16 | 3.4–3.5 s | 5–6 |
| All killed | TypeScript | 2.0–2.1 s | 11 | 96–114 ms | 6 |
| All killed | Command | 4.4–4.8 s | 16 | 2.3–2.5 s | 6 |

The killed rows are from an earlier series, in which the healthy command took 2.1 to 2.3 s. A limit of 1.4 s on the search gave
1.48 to 1.50 s with paused nodes, too close to the target of 1.5 s, so it is 1.2 s.

The limit of six requests has a price. A client cannot follow every attempt of a race, and when it followed only the first two,
restarted clients of a lost region passed 1 s at the 92nd percentile in the simulation (1,014 and 1,022 ms).

## The key-epoch check

Time renewals were the only contact with a second node, and a key thief signs time too: a client that kept restarting on the thief's
mirror never learned of a recovery. The check now has its own stored timer and asks a configured node. Asking only the origin would be
simpler, but the reference traffic has 3,000 new clients a second. A first check at a random node raised the simulation's handshakes per
lookup to 0.170, above its limit of 0.16, so the Java client sends it over a connection that its first race left open.

## The state file

Node's lock was a lease: a process paused for over 10 s lost it, and then wrote an older floor or died. Java's was not, and so
it waited for a paused holder without end (killed after 25 s; now 8 s for the whole command).

| Option | Why not |
|---|---|
| A timeout and an error | One paused process fails every other's lookups |
| One file per floor, read by listing the directory | A new format; a listing can miss a file that is being replaced |
| Numbered generations, created by `link` | A paused writer can create a generation that was already collected; needs hard links |
| **Delete the other writers' temporary files, then read, then rename** | Chosen: a compare-and-swap on the unchanged file |

Only the last was built. Both clients still take their old locks, to avoid conflicts and to exclude processes of 0.4.0.

## Further rules of the clients and signers, at `7a349fac`

1. **A proof counts only while a monotonic clock has covered all time since.** A restart, or a divergence of the wall and the monotonic clock by over 2 s (sleep, or a clock step), ends that.
   So do 6 hours, and a root of a newer key epoch or over 10 s beyond the bound. The answer then waits for a new proof. A delegated proof over 2 s beyond the bound ends it for the origin's.
2. **The origin's proof decides alone. A shield's never does.** With a delegated proof, the present is the later of it and the device's **evidence**:
   the origin's last proof carried forward, or the wall clock if there is none, and at least every root seen, plus the time since.
3. **Only the origin changes the evidence.** A delegated proof never reaches the disk. The origin's proof is fetched in the background, at consent and daily, with the key-epoch check.
4. **An answer waits for the origin only in doubt:** when a delegated proof and the evidence disagree about its freshness, when a second mirror's root is stale too, or when a new delegated proof is behind the root.

Drift is 100 ppm, and at most 60 s. Requests never reveal the device's time.

A lookup without a valid proof carries the nonce, so the mirror relays it while it prepares the answer. A time search runs beside it, and renews a proof
in the background from an age of 270 s. Requests share a nonce for up to 1 s. Only a forged proof is penalised.

The search finds **no signer** only when some mirrors, every shield and every origin node have failed or been silent for 5 s. The client remembers that until a root is over 5 s
newer than any before, the key epoch changes, the clocks diverge, it restarts, or 300 s have passed. Meanwhile it asks each node whose answer it cannot judge for a proof, and then for the origin's if a shield's does not suffice.
If none comes, the lookup fails with the reason `clock`, and the error says what is wrong with the device clock.

An extension's worker loses its monotonic clock at each restart. With the option `readExternalClocks`, the client ties its
proofs to monotonic clocks that outlive the worker, such as those of open documents, and keeps them in
`sessionStore`. A restarted worker that finds one of them again, in agreement with the wall clock, needs no request. The client waits up to
5 s for the readings, and the Firefox extension up to 500 ms for a tab's.

| Time since the proof | Allowance | A lookup |
|---|---|---|
| Up to 270 s | Up to 30 s | Needs no proof for a root of age up to 240 s |
| Up to 22 minutes | Up to 150 s | Renews the proof in the background, and accepts a new root at once |
| Longer | | Waits for a proof |

If no signer answers, a clock that is ahead by more than the allowance, or a client without a fallback, still accepts a root that is fresh
with the allowance. That ends 45 minutes after the proof, when the allowance reaches 300 s.

On 64-bit Linux, the Java client also reads `CLOCK_MONOTONIC_RAW`, which no daemon slews. The time since a proof is at least that clock's, less 500 ppm,
also in the fallback and in a later process of the same boot. The clock stops during sleep. It is read only if the JVM has granted native access to the library,
which on the class path needs no option. Node and browsers have no such clock.

The origin's proof is stored with the wall clock's reading, which cancels any constant error of that clock. The next one
replaces it, and a key recovery voids it. A clock step that a running client sees is added to it. On Linux it is also
stored with the boot id and `CLOCK_BOOTTIME`, so a step between two processes of one boot is seen too.

Without shields, an origin outage leaves no signer, so that stored proof or a confirmed device clock then bounds the present alone, without a slew allowance. The fallback refuses a clock that it can see to be wrong:

| The error says that the device clock | Cause |
|---|---|
| is ahead of or behind the `Date` header, or has none to confirm it | The device has had no proof, and its clock or the node's is wrong |
| is slow | An authentic root or the stored proof is over 2 s later than the fallback's present: the clock was set back by an unknown time |
| may be fast | The root is expired by the fallback's present, but not by the `Date` header. A slow clock that was corrected since the last proof looks the same |
| may not be used | The client has shields, or its caller demands a stronger source |
| is ahead of or behind the shield's time | They disagree about the root, and the origin is unreachable. No fallback overrides that |

An origin node signs cluster time. Without a majority it **holds over** for 10 minutes: it signs its
last cluster time plus the largest time elapsed on its wall, monotonic and raw clock, plus 500 ppm. If its wall clock was ahead, it adds
what a slew of 10% can have removed from that lead. It refuses after a restart, and once
those clocks have diverged by over 2 s. Versions are never dated that way. No time daemon slews the raw clock (`CLOCK_MONOTONIC_RAW`).
Only if that clock loses over 500 ppm too do the proofs lag: a node that reaches no other has nothing to compare it with.

A mirror relays nonces to a shield or the origin (mirror.md). If none signs, it relays through a feed
upstream that has returned a proof. While it knows neither, it answers 429 "no signer" at once, and probes the origin and
three upstreams every 2 s.

A recovery is also adopted from any time proof of its epoch. It rejects the retired key at once, also while its write is pending or has failed.

**With shields,** a check is one request every 5 minutes, to the shields in turn, on a connection that the shield then closes. A shield answers `/v1/confirmed-root` only
while the origin confirms its key epoch. If it fails, the client asks all others.

**If no shield answers, or there is none,** the client asks another mirror and a majority of the origin nodes, because a minority can have missed the recovery.
If one of those origin nodes fails or takes over 1 s, it asks the others and a second mirror.

| Node | Asked after the first lookup that comes |
|---|---|
| A mirror | 5 minutes after the last check |
| The origin, after a success | One period later, which is 3 s per mirror in `client.json`: 5 minutes up to 100 mirrors, and 1 hour from 1,200. From 200 mirrors (300 with five origin nodes), a period's requests are spread over it, at most 30 minutes apart |
| The origin, after a failure | 5 minutes later, doubling up to 1 hour |

A new client checks at once. The timers are stored, and run on the faster of the wall clock and the monotonic or boot clock.

No lookup waits for a check. `close` waits 1 s for a shield. If that was too short, the next process repeats the check and awaits its end, so that short-lived processes on a slow link
still complete one. The daily proof gets no such repetition, so those processes may lack it. A check at the origin is always awaited: about 6 s if a node is silent, and at most 11 s, plus 10 s for silent shields.

Symbolic links are resolved, also if their target is missing. A client checks the file against `client.json`, and refuses it by name:

| The stored trust root is of | The file is used if |
|---|---|
| The configured key epoch | The two roots have the same text |
| An earlier key epoch | A node's trust chain leads from it to the configured root |
| A later key epoch | The configured offline keys have signed it, or a node's trust chain leads to it |

The signatures of the stored trust root and floor are verified, so a damaged file fails the lookup and is never reset. Node's file also has a checksum.
