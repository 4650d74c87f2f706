# A minority of fast liars ends the poll before the honest majority responds

**Status:** open. **Found by** an independent tester of the clients, a model, on real processes.

**Trigger** Three of seven mirrors have a slow `Date`. The four honest ones respond after 1.5 s, within the poll's 5 s.

**Got** 4 of 4 accepted after 4 to 8 s (Java and Node; one run). The control (two liars): 0 of 4.

**Cause** (by reading) MirrorPoller.java:93 and :183, mirror-poller.ts:72. After the hedge, two liars and the first honest response are a quorum. With the answering node that is 3:1, which is no tie, so three pending honest responses are ignored. The run did not record the votes, so `answering-liars-accumulate-votes` may contribute.
