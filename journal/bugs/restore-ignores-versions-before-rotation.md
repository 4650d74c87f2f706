# `restore` ignored the last complete version after a key rotation or a long lag

**Found by** an independent tester of the restore fixes, a model.

**Symptom.** A full mirror lost its link to the origin and got manifests from a partial mirror. Then the origin was lost. After a key rotation, or a lag of over 32 versions,
`restore` advised the backup, which undid a takedown that the full mirror held.

**Causes.** `restore` dropped every version of an earlier key epoch. Manifests without deltas pushed the last complete version out of the mirror's window.

**Fix.** `restore` accepts a version of an earlier epoch that the manifests' hash chain links to the newest epoch. A lower version number is not enough, because a
rotated-out key can sign any number. A full mirror keeps the manifest and snapshot of its last complete version beyond the window, for repair requests only.

**Cost.** A lagging full mirror has one more open snapshot, which keeps overwritten records on disk. A restore across a rotation fetches one manifest per source and linking version.

**Remainder.** A rotation together with a long lag, a restart and partial mirrors needed [another fix](restore-advises-backup-after-long-lag.md).

**Tests.** In `RestoreTest`: `lastCompleteVersionBeforeARotationIsAdvisedAndRecovered`, `lowerVersionOfARotatedOutKeyIsRefusedUnlessItIsAnAncestor`,
`lastCompleteVersionIsAdvisedAndRecoveredAfterItHasLeftTheWindow`.
`ReplicaTest.snapshotOfLastCompleteVersionOutlivesTheWindowUntilReleased`.
