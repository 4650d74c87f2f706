# A stolen online key was accepted after the recovery

**Found by** the project's fault tests, and reproduced by an independent tester of the clients, a model.

**Symptom.** With 20 forging mirrors and a reachable origin, the third lookup of every device still returned the forged score.

**Cause.** The key-epoch check asked one random node, and a root of the old key counted as a success for an hour of wall time. A recovery
that was verified for a time proof was not adopted, so that proof made the stolen key's root fresh.

**Fix.** The check asks an origin node and a mirror, then all origin nodes. Only an origin node completes it; failures back off from 5
minutes to an hour. The timer also runs on the monotonic or boot clock. A time proof of a recovery retires the stolen key at once.

**Remaining.** No lookup waits for the check, so forged answers pass until the next one, and for as long as a client reaches only the
thief's nodes.

**Cost.** One small request to the origin per active client and hour.

**Tests.** `KeyEpochTest`, `key-epoch.test.ts`.
