# A stolen online key was accepted after the recovery

**Found by** the project's fault tests, and reproduced by an independent tester of the clients, a model.

**Symptom.** With 20 forging mirrors and a reachable origin, the third lookup of every device still returned the forged score.

**Cause.** The key-epoch check asked one random node, and a root of the old key counted as a success for an hour of wall time. A recovery
that was verified for a time proof was not adopted, so that proof made the stolen key's root fresh.

**Fix.** The check asks an origin node and a mirror, then all origin nodes. Only an origin node completes it; failures back off from 5
minutes to an hour. The timer also runs on the monotonic or boot clock. A time proof of a recovery retires the stolen key at once.

**Second fix.** The interval was still an hour. Now another random mirror is asked every 5 minutes. So is the origin if `client.json` has up
to 100 mirrors; its interval then grows by 3 s per mirror, to an hour at 1,200.

**Third fix.** The requests to a majority of the origin nodes were simultaneous. They are now spread over the period, and go to the nodes in turn.
At the same request rate, a client of the largest network reaches an origin node every 30 minutes instead of 60, or every 20 with five nodes. Any hour still covers a majority.

**Remaining.** Until a client contacts an honest node, it receives the same bytes whether or not there was a recovery, because the thief can
sign everything except the trust chain. Only origin nodes are known to be honest. This leaves two cases:

- With over 100 mirrors, a check misses the recovery if it draws one of the thief's, until the origin's interval ends. A certain 5 minutes
  needs a request to the origin from every active client in that time. For 4 million clients that is at least 13,333 TLS connections a second, or 9%
  of the peak lookups, which is the stampede that the mirrors exist to prevent. A certain bound of T needs one request per client in each T, and every
  request now ends a gap, so 30 minutes is the minimum at 2,222 a second.
- The lookup that starts a check can return a forged answer; `revalidateAnswer` rejects it once the check ends. Waiting for the check
  would close this. It was rejected, because the first lookup after each interval would wait for the origin, and 6 s if that is silent.
  A similar wait [made lookups with a deadline fail](close-exceeds-limit.md). A shorter one does not close the gap, because a slow origin and a silent one look alike until it responds.

**Cost** (computed). Per active client, one small request to a mirror every 5 minutes, and one to [a majority of the origin nodes](expired-origin-root-completes-key-epoch-check.md) per interval. With 4 million
clients and 1,400 mirrors, that is at most 10 new connections a second per mirror, and 2,222 at an origin of three nodes. A `client.json` that lists
only part of the fleet raises the origin's share.

**Tests.** `KeyEpochTest`, `key-epoch.test.ts`. The latter has an expected failure for each remaining case.
