# `restore` advised only the backup although lagging mirrors had a later version

**Found by** reading the code after [an earlier fix](restore-ignores-versions-before-rotation.md); tests then showed it.

**Symptom.** All holders of a shard lagged by over 32 versions when the origin was lost. With a key rotation in that time, only partial holders or a restart,
`restore` advised the backup, which undid a takedown that the mirrors stored.

**Cause.** The records existed, but their proof had left the window: the manifests that link them to the new key, or the version's own manifest and top tree.

**Fix.** At a rotation, every mirror keeps the preceding manifests for `GET /v1/manifest-chain`. `restore` verifies the last with the newest key, and the others by hash.
A partial mirror keeps the manifest and top tree of its most outdated shard. The file `manifest` includes that version, or a full mirror's last complete one.

**Rejected.** Offering the linking manifests as versions would cost a restore 2 s each. A pinned snapshot would keep a partial mirror's dropped shards on disk, beyond its quota.

**What remains impossible.** Let all holders of shard A stop at version V, while the holders of shard B overwrite a record that was written after the backup. Once they
close that snapshot, 32 versions later or at a restart, no node has B at V, and none ever had A after V. No signed root since the backup then has all its records anywhere.
Joining A at V with a later B would keep half of each transaction that spans both. Only retaining B's history for an unbounded lag would avoid it, which a quota excludes.

**Still open,** by reading; the records exist, but their proof does not:

- Every mirror that applied the rotation has restarted, or the lag before it exceeds 1 MiB of manifests.
- The lagging mirror restarts and follows a peer that is 32 or more versions ahead. It cannot tell this from ordinary downtime, after which it must not serve old records.
- A purge, a store failure or the heap budget has released the version.

**Cost.** One new route, and up to 2 MiB of a mirror's heap. A lagging partial mirror has one more top tree, within the heap budget, and every lagging mirror a larger file `manifest`. Not measured.

**Tests.** In `RestoreTest`: `lastCompleteVersionBeforeARotationIsAdvisedAfterItHasLeftTheWindow`, `lastCompleteVersionIsAdvisedAndRecoveredAfterItHasLeftTheWindow`.
`RestartedMirrorTest.partialMirrorOffersTheVersionOfItsLateShardBeyondTheWindow`, `ManifestChainTest`.
`RestoreTest.lastCompleteVersionBeforeARotationIsAdvisedAfterEveryMirrorHasRestarted` is the expected failure.
