# The takedown guard is on by default

**Problem.** On 0.6.0, a put through a plain call of the write API was acknowledged after the takedown of its review, and clients showed the review again.
Queues deliver events late, so any worker without the `Finchpost-Guards` header did this sooner or later. The header had been optional so that older callers kept working.

**Decision.** A request without the header has the `takedowns` guard. The node that receives the request sets the guard's bit in the log entry, so no
apply rule changes and old logs replay as before. A header that is present stays the complete list. Every caller that sent one keeps its behaviour, and the
opt-out, an empty header, means the same to 0.6.0. Callers that opted out by sending none must upgrade first.

The commands' own checks for origins without guards are gone. An origin whose log format lacks guards now answers 503 instead of ignoring them.

## The guard's cost

With every put guarded, its reads matter. A converted id has up to 21 forms, and each can be in two tables: up to 47 serial reads on the apply thread,
which limits the write rate. The target of 20,000 edits/s leaves that thread 50 µs per edit.

Measured with one origin node on three cores of a busy shared machine: 50,000 earlier takedowns, then requests of 5,000 new 1 KB reviews with converted
ids of seven digits. The figures are the apply thread's CPU time per edit, in three alternating rounds of 20,000 edits.

| | Unguarded, µs | Guarded, µs |
|---|---|---|
| 0.6.0 | 27; 24; 25 | 165; 140; 170 |
| An index by canonical id, read per put | 37; 27; 28 | 47; 40; 53 |
| The same, read per log entry on the common pool (chosen) | 27; 32; 41 | 39; 47; 53 |

So 0.6.0's guard would have limited this machine to about 6,000 edits/s. We guessed 2 µs for a read of an absent key; two took 11 to 25, with their hashing.
Batching cut the guard's share from 11 to 25 µs to 12 to 15, which is within this machine's noise. It was kept because the apply thread does only its part of
a batch, a third here and less with more cores. That, and the guarded peak rate on an idle machine, were not measured: `bench write` opts out,
because its edit stream corrects reviews that it has taken down.

**Why an index, and not a new table.** Replacing the removed keys by canonical ids would change what the guard decides: it treats `7` and `007` as different
reviews until one is converted, and a restore from mirrors recovers only digests, which have no canonical form. `RemovalIndex` only rules takedowns out.
A hit goes to the unchanged guard, so old and new nodes decide alike. Its version row exposes a store to which 0.6.0 has added versions, which is then indexed again.

**Not built.** A Bloom filter in memory needs no reads, but its size and the scan at each start grow with every takedown ever made. Only the digests of a restore are held that way.

**Tests.** `WriteApiTest.putUndoesATakedownOnlyIfTheHeaderOptsOut`; `OriginStateMachineTest.removalIndexRulesOutOnlyKeysThatWereNeverTakenDown` and
`takedownHoldsAgainstALaterPutInTheSameEntry`. The fault workload reuses keys and opts out, so no mutant covers this guard.
