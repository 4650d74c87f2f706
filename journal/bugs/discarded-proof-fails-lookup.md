# A discarded late time proof fails a lookup if no signer remains

**Status:** open. **Found by** an independent tester of the clients, a model, on real processes.

**Trigger** A client with `minTimeSource: proof` is stopped for 25 s while its answer and proof are in transit. Afterwards no signer is reachable. By reading, the default of a client with shields behaves alike.

**Got** Java and Node fail with `clock`, "no node gave a time proof" (4 of 4). Released: 2 of 2 succeed with `proof`. The control (10 s): 2 of 2 succeed.

**Cause** TimeSynchronizer.java:166 and :337, time-synchronizer.ts:362 drop the valid upper bound before a replacement has arrived.
