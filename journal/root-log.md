# A public log of roots

Signed roots were in no log. Mirrors kept about 32, so the origin or a key thief could show two histories, and nobody could check afterwards. The plan was a C2SP tiled log with one long-lived log key,
an offline-signed list of witnesses, and clients that ask a second operator for inclusion and consistency proofs. Five parts of that changed.

## Decisions

| Question | Rejected | Chosen, and why |
|---|---|---|
| Which log must have a root? | A log key that survives rotations. It needs another offline ceremony at the upgrade and at each restore. If the online key certified it instead, a thief could certify a second log, and have both cosigned | One log per key epoch, signed by its online key. The trust root alone names it. A restore always starts an epoch, so it rewrites no tile. The cost: other witness programs need their configuration changed at each rotation; ours follows the trust chain |
| What is an entry? | The signed root, 255 B. A restore replays the archive with a temporary key, so it would build another tree. Reading `LogReplay` showed that before any test did | The text alone, about 150 B. It also cannot activate a version early on a mirror |
| Who names the witnesses? | An offline-signed note. The operator has those keys, and could give one victim other witnesses | `client.json`, which is in the published extension |
| Whom does a client ask? | A second operator: a TLS handshake per check, which is several times the proof's bytes and the mirrors' scarcest resource | The mirror of the last lookup, whose connection stays open for 10 minutes. A cosigned proof needs no trusted sender. Others are asked only without one |
| Consistency proofs in clients? | Up to 600 B per check, and redundant under a quorum of witnesses | None |

**Versions are consecutive within a key epoch, and their times ascend.** That gives the leaf index without a table, and turns every forged root into evidence. The planned warning for a root that "stays unlogged" could not tell a forgery from
a restore or an outage. But a forged root must have a current time, so the log soon has either another root for its version, or a lower version with a later time; for a version before the log, a higher one with an earlier time.
So only a pair of signatures raises the warning, and an honest origin never produces one.

**Cosignatures go through Raft,** as one entry of under 1 KB per 10 s. Followers, backups and the archive then have them without a second protocol. Mirrors do not know the witnesses, so an upstream could have stripped
the cosignatures for everybody below it. The origin therefore also signs the hash of the whole note.

**Mirrors pull differences from their feed upstreams.** Polling C2SP's partial tiles would move 23 KB per update on average, against 2.5 KB measured for 10 entries with two cosignatures. All 1,400 mirrors polling the origin would cost it
2.8 Mbit/s. Only shields and the six holders of the global topic's slots ask it: with five shields, under 30 kbit/s (derived), whatever the number of mirrors and clients. Volunteers keep two days instead of the planned seven, because no client asks after a day,
and the copy is outside their quota.

**Clients check only if `client.json` lists witnesses.** Without any, each check would need the handshake with a second operator.

## Cost per browser

Computed with the real proof sizes, for a log of a year or more and three cosignatures, over 200,000 lookups with the log-normal gaps of `bench network`'s browsing traffic. HTTP headers add under 0.3 KB per check.

| Median gap between lookups | Checks per lookup | Response | Received and sent per lookup | Of a 12 KB lookup |
|---|--:|--:|--:|--:|
| 20 s | 0.26 | 1,452 B | 430 B | 3.6% |
| 60 s, the benchmark's | 0.39 | 1,353 B | 593 B | 4.9% |
| 10 minutes | 0.71 | 1,223 B | 942 B | 7.9% |
| 10 hours | 0.98 | 1,158 B | 1,220 B | 10% |

One proof covers all roots of a batch, and omits the entries that the client has.

A first version checked 2 minutes early after a lookup, to find its connection open. That only makes batches smaller, because nodes keep a connection for 10 minutes. Firefox closes idle connections sooner, so its last check of a visit can need a handshake; that was not measured.

## Checks against other implementations

- Go's `sumdb/tlog` and `sumdb/note` verify the tiles of 66,000 entries, and 80 inclusion and consistency proofs, in `GoInteroperabilityTest`.
- **litewitness** could not be built: its current source needs Go 1.27 and modules that the build machine cannot fetch. Debian testing's binary of 0.9.0 ran instead, once. It cosigned the log of a three-node origin,
  after a 409 for the unknown size, and `lookup --receipt` accepted its cosignature. It refused, with 422, a checkpoint by the same key whose entry 50 differed.
- That check first failed: the transport speaks HTTP/2 with prior knowledge to `http` URLs, and litewitness only HTTP/1.1. Behind TLS, as it is deployed, ALPN selects HTTP/1.1. The guide now says so.

## Measured once, on a busy machine

| What | Result |
|---|---|
| From a forged answer by the stolen key to the extension's check, in real time, with no shop tab or extension page open | 239 s in Chromium and in Firefox; both then warned. The tests skip that wait |
| The Java client's timer, likewise, for an honest root | 240 s |
| A Java lookup on loopback with and without `witnesses`, alternating, four rounds of 1,000 | The median was 0.01 to 0.14 ms higher with them, of 2.4 to 5.6 ms. The p99 differed by -0.6 to +1.0 ms. The extension queues its root after its reply, and was not timed |
| `lookup --receipt`; `verify` of its 3.3 KB; `monitor --once` on two small logs | 18 s, nearly all waiting for a checkpoint; 1.6 s; 2.3 s |

## Not done

- Each seal rewrites the two partial tiles in the origin's store, 23 KB on average. Its effect on the peak edit rate was not measured.
- The origin does not collect `/v1/log-fork` in its audits; `monitor` does.
- The history checker and the chaos schedules have no log faults. `RootLogScenarioTest` has them, on one origin node.
- The spread of a checkpoint through a large fleet was not measured.
- A thief can make the witnesses cosign a huge size. The origin's alert shows that, but `monitor` has no proof until the log reaches that size, and only warns of the missing cosignatures.
