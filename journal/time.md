# The client's time

## Problem

Freshness compares a root's timestamp with the present. A device whose clock is a day slow would accept a
day-old root, and one that is a year fast would reject everything. The client needs an upper bound on the
present that mirrors cannot lower. The origin's side is in [cluster-time.md](cluster-time.md).

## Options

| Option | Wait for a new client | Weakness |
|---|---|---|
| Device clock | None | A slow clock accepts stale roots |
| Newest root of several mirrors | None | They can all be frozen |
| Nonce signed by the origin, asked directly | 450 ms from another region | Every browser start reaches the origin |
| Nonce relayed by a mirror, after the lookup | 150 ms, or 270 ms without an origin node in the region | Sequential |
| **Nonce relayed by a mirror, beside the lookup** | 120 ms, or 240 ms | One small request per raced mirror |

The waits are round-trip counts at 30 and 150 ms. Only the last option was built. In a run with 120
mirrors, time attempts took 120 to 150 ms in the five regions with an origin node and 240 to 270 ms in the
other three, with 4 exceptions among 359. The proof therefore sets a new client's wait, and with it the
network's p99 ([tail-latency.md](tail-latency.md)).

The Java client stores no clock offset: a monotonic clock ends with its process, so every process gets a proof.

## The fallback was the hard part

Without an origin majority nobody signs time, yet lookups must continue for five minutes. The client then
uses its own clock. Every defect that we found was a way to enter that state too easily or stay in it:

| Defect | Found by | Fix |
|---|---|---|
| An offline device failed the search, and trusted its clock when it came back | Writing the second client from the policy | The fallback needs an authentic root |
| An idle client never left the fallback | The same | It expires after 30 s |
| The attempt that completed the last pass, on the last origin node, was not awaited | A test with a clock one year fast, after a change of timing | An attempt is required if the search was not exhausted *before* it |
| A `Retry-After` from a shed lookup made the time search skip that origin node | Reading the code for the previous defect | Time searches ignore it |
| The fallback outlived the outage: a fast clock rejected 3 s old roots | The history checker, after a power loss | A root 5 s newer than any at its start ends it |

## Cost under overload

The first time search hedged on its own schedule, to its own mirrors. In a collapsed run at 150,000
lookups/s it made 8 attempts per lookup. It now only follows the lookup's connections until an answer
waits for it. A healthy run has 0.32 time attempts per lookup, most of them cancelled before TCP connects.

While the origin is silent, a new process's first lookup takes 9 to 12 s, because 32 mirrors and every
origin node must fail first. We kept that: each shortcut is another way into the fallback.
