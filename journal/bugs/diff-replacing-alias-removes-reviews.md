# `diff` and `write` remove a seller's reviews if the dump replaces its host's alias

**Status:** open. **Found by** an independent tester of aliases and sellers, a model, on real processes.

**Trigger.** A moderator merges `market.de` into `market.example`. The database's dump still has `market.de`'s seller rules and sellers.
`diff` exits 0. `write` applies the deletes at `market.example~bolt`, but the origin refuses the puts at `market.de~bolt`, whose line precedes that
which replaces the alias. `write` exits 1, and the review is in no company. Every seller whose hash precedes its host's is affected.

**Cause.** cli/.../operator/RecordComparison.java:133-135 registers only aliases that the dump does not replace. DiffCommand.printBatch prints
one transaction per company in hash order, so the host's `redirect` is not first. `revert` of the same merge works.
