# Two or three flooding addresses left lookups nothing

- **Found by** a developer, a model, with the simulation in `AdmissionControllerTest`.
- **Cause.** Priorities were strict, and only a client with over half of the node's output lost its own. The limit on a client's refusals was also half of the uplink.
- **Fix.** Lookups, forwarded lookups, time proofs and sync have nested reserved shares. Once the uplink's level is above what lookups
  cause, a client's overhead is limited to 2%.
- **Result.** A mirror process with one event loop, plain HTTP and `uplink_mbps` 10 was flooded for 30 s, one run each. In the second half, other addresses sent
  about 320 lookups of 15 KB, a quarter of the uplink, and as many sync requests. The shares served:

| Flood | Lookups before | After | Sync before | After |
|---|---|---|---|---|
| `sync`, 2 addresses | 3% | 100% | 100% | 100% |
| `sync`, 8 addresses | 0% | 99.7% | 0% | 100% |
| `operations`, 3 addresses | 0% | 100% | 0% | 100% |
| `time`, 3 addresses | 0% | 99.7% | 100% | 100% |
| Lookups, 3 addresses, up to 12,000/s each | 0% | 99.7% | 100% | 100% |
| Lookups, 8 addresses, 100/s each | 100% | 100% | 100% | 100% |

- **Failed attempt.** A share of 40% for lookups shed 2% of the forwarded ones beside sync at 40%.
- **Not built.** Demoting a whole class by its share of the last second would also shed the burst of sync after each version. Shares that
  exclude overhead would, with an origin node's handshakes, exceed its uplink and shed writes.
- **Cost.** In a lookup overload, the higher classes get 65% of the uplink instead of all of it. With `uplink_mbps`, each charge updates four more counters.
- **Test.** `AdmissionControllerTest.higherClassFlood*` and `refusalsOf*`. [Other floods remain](k12-distributed-floods.md).
