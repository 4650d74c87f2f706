# One leader's wrong clock sets every mirror offline

**Status:** open. **Found by** an independent tester of the core, a model, on real processes.

**Trigger.** TLS with certificates of 90 days. One origin node of three starts with a wall clock that is 100 days fast, and becomes the leader.
With `--step`, the clock is stepped while it leads, and the origin's own certificates last a year.

**Result.** After 100 s, 3 of 3 healthy mirrors are `offline`: "TLS handshake failed: CertificateExpiredException". The node stays leader and `ready`,
although it reports `clock_offset_millis` 8640000000. Origin slots go only to online mirrors, so by reading the fleet is left with the fallback queue.
By reading, a smaller error affects each mirror whose certificate expires, or was issued, within that error.

**Cause.** The audit validates certificates with the system clock, although the node knows cluster time. origin/.../directory/MirrorProbe.java:89 excuses a failure
only if `ConnectivityCheck.isConnectivityLost`. That is false (ConnectivityCheck.java:53) if the node has never reached a peer's URL since its start,
or if a peer's certificate lasts longer than the mirrors'.
