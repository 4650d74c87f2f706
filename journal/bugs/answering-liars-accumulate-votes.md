# Four liars pass an expired root, because each answering node adds its vote

**Status:** open. **Found by** an independent tester of the clients, a model, on real processes.

**Trigger** Ten mirrors. One replays, three real ones have a clock as slow as the device's. Six are honest and respond at once.

**Got** 4 of 4 accepted after 11 to 17 s (Java and Node; set back and never proven; one run). The control (two liars): 0 of 4. With three liars of seven, which responded 1.5 s later than the honest ones: 2 of 4.

**Cause** (by reading) MirrorPoller.java:89 and mirror-poller.ts:70 add each answering node's header to the shared poll. After a refusal the search visits the next liar. Honest mirrors answer lookups with 429 (no fresh root), which adds no header, and the poll asks only four if three respond within 1 s. A tie asks no further mirror, and accepts. So four liars should suffice in a fleet of any size, if the search reaches them within the poll's 30 s.
