# An independent check of the log of roots and private lookups

A tester who wrote neither feature read both, and ran them on separate processes of a busy machine. It found no lost write, no wrong answer, no false conflict and no direct request in private mode.
The faults below were found by reading. Each test failed before its fix, except those of the monitor and the witness, which were written with it; the witness's status 400 was seen on a running one.

## Faults

| Fault | Fix | Test |
|---|---|---|
| A client that accepted over 256 roots in 4 minutes checked none: the queue evicted its oldest root, which therefore never became due. A `version_interval_millis` below about 940 causes that in a busy client, and so does a thief who signs a root per lookup | The older half stays until its first attempt, and a random newer root is evicted. Such a client checks a sample | `RootAuditorTest`, `root-log.test.ts` |
| Every attempt began at the mirror of the last lookup, with a timeout of 5 s, but `close` waits 1 s. So the forging mirror could stall all six attempts of a short-lived process, such as `lookup` | A retry asks that mirror last | The same; they assert the order of the requests |
| `restore` took a checkpoint at the end of a survivor's log for an operator's change. It would refuse, and advise a replay or a discard, although no write was missing | `SurvivorLog` skips the entry | `SurvivorLogTest` |
| The witness answered 400 for another operator's log, where tlog-witness requires 404 | 404 | `RootLogScenarioTest` |
| **Open.** A volunteer that is offered a log over 2,048 entries longer than its copy replaces the copy without a consistency check. It then ignores the honest, shorter log, and supplies the forged one to its peers. `monitor` printed "Consistent" and no warning | `monitor` warns of a signed checkpoint whose entries no node supplies | `LogMonitorTest`; expected failure in `LogFollowerTest` |

The open fault needs the online key. A consistency proof at the restart does not suffice, because a thief can extend the honest log consistently until the retained entries are all in the future.
Volunteers would have to know the witnesses, and prefer a cosigned checkpoint to a longer one. Shields copy only from the origin and each other.

## What held

| Tried | Result |
|---|---|
| 3 origin nodes, 4 partial mirrors, a shield, 3 witnesses and an archive: two leaders killed, one node wiped, two rotations, a recovery, a purge, two witnesses down across a rotation | The sizes and sampled entry bundles agreed on all 8 nodes after the wipe, and for the closed logs after the recovery. `monitor` reported no fork, and the outage as a warning |
| Then `restore --archive` after killing all origin nodes | The four closed logs kept their sizes and cosignatures. An old and a new monitor, the witnesses and the first receipt agreed with the new origin |
| `lookup --private` with one state file across those steps | Always answered, with the last written score and ascending versions |
| A rolling upgrade of 3 origin nodes and 1 of 2 mirrors from 0.6.0, without load, then a rotation | The log began after the last origin node. Receipts, `monitor` and a client of 0.6.0 worked |
| 3,870 altered receipts: two bit flips in each byte of the answer and the proof, other counts, companies, proofs and trust roots | None verified with other contents. 547 verified with the same records, root and entry, as damage to one of three cosignatures does |
| A private TypeScript client with every request recorded: present, absent, alias, marketplace, seller, filter, log check | No `/v1/lookup`. Each first request for a score had 311 bytes and its response 2,080. With 4 mirrors, a hedge made a gateway the relay of the same lookup, as `docs/privacy.md` warns |
| A relay asked for an unknown id, itself, a shield, an origin node, an encoded path, and addresses of the test cluster | 404 |
| `AnswerCache`, by reading | It is per tree and per identity of the version, behind the checks of floor and freshness. Responses are immutable, so a time proof is not shared |

Against the specifications, from memory of their text: RFC 9458's `Content-Type` is omitted by browsers, RFC 9292's indeterminate-length and informational messages are refused, and volunteers serve only recent tiles. The guides state these.
A gateway answers an unknown key id with plain 400, without RFC 9458's optional problem type.

## Changed tests

No removed line in the tests of `client`, `server`, `transport`, `store`, `mirror`, `replica` and `web` since `beebea46` weakens an assertion. Three changes ease a test's conditions:

- `ConnectionAdmissionTest` sends a warm-up request before its 200 connections.
- `RequestLimitsTest` uses 20 addresses instead of one, and now requires every response to be a refusal. It no longer covers a shared address.
- `ShardSourcesTest` follows the larger repair window, 24 steps instead of 12.

## Not tried

The extension in a browser (its mode changes were only read), faults under load, a restore from a survivor's log on real processes, a forging mirror on real sockets, a flood of a relay, size classes at 60M records, litewitness, and any timing.
