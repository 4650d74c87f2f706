# The fault schedules' time jump made the origin sign a wrong time

**Symptom.** Two schedules (seeds 7103 and 7105) reported Java clients that accepted roots of 312 to 314 s, right after a simulated jump of 310 s. In both, the client's
last lookup had ended at the instant of the jump, after a key change.

**Cause.** The harness, not the client. A jump suspends lookups, advances the clients' clocks, and then the nodes', which took up to 1.6 s. It did not suspend the key-epoch check that follows a lookup.
That check asked for the origin's time proof in between, and got a signature on a time 310 s before its nonce. The guarantees assume that the origin's clocks are right.

**Evidence.** The histories do not record these clients' time requests. So we forced the order, with 20 clients whose responses were delayed: all 20 accepted an expired root.
With the fix, the report counted 20 deferred time requests, and no stale answer.

**Fix.** `SuspendableTransport` defers every request during a jump, as a sleeping device would. The checker's rules are unchanged.
