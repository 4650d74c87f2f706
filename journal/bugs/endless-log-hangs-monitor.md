# An endless forged log kept `monitor` copying

**Found by** an independent tester of the log of roots, a model.

**Symptom.** A mirror with the online key signed a larger checkpoint for every request. `monitor` printed nothing, and its
directory kept growing.

**Cause.** A copy ended only at the newest checkpoint of its source, and comparisons came afterwards.

**Fix.** A round copies from one node for at most 20 s, and up to a batch beyond the size that the node served at first.
A bound alone would leave forged entries that no stored checkpoint covers, and that were never compared. So `LogCopy`
keeps the last batch's proof in `EPOCH/last-proof`, and proves any stored entry from it and the tiles. `--once` outlasts
its 30 s only while the copy gains on an origin node or shield. The copy of a mirror or shield has no such bound yet.

**Cost.** One more durable write for each 256 entries, and a pause of 3 s between the rounds of a first copy. A first copy
that takes over 20 s also draws on the origin. Not measured.

**Tests.** `endlessLogIsComparedAfterItsServedSize`, `entriesOfAnUnreachedCheckpointAreComparedAfterARestart` and
`interruptedCopyReportsItsProgressAndResumes` in `LogMonitorTest`.
