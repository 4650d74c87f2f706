# Repairing one node copied another node's bit rot

**Found by** an independent tester of the operator's tools, a model.

**Symptom.** A node whose `data/` was deleted copied a peer with a flipped bit. Both exited at the next full compaction. `backup`
also exited 0 with that file.

**Cause.** That of [checkpoint-spreads-damage](checkpoint-spreads-damage.md): nothing read the copied blocks.

**Fix.** A first checkpoint is verified like any other. `backup` verifies its download, and tries the next node if it is damaged.

**Cost.** `backup` reads its result once.

**Test.** `DamagedStoreTest`.
