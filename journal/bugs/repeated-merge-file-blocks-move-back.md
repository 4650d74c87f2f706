# The refused repeat of a merge counts as a takedown

**Status:** open. **Found by** an independent tester of takedowns, a model, on real processes.

**Trigger.** A merge file runs twice; the second run is refused. A dump lists the review under its first company. `diff` leaves it out as "taken down" (exit 1), but deletes the moved copy, so it is published nowhere.

**Cause.** TransactionRemovals.listMissedKeys (line 87) counts the repeated move's delete as a missed takedown.

**Control.** The file runs once.
