# `restore` could not recover the last complete version

**Found by** an independent tester of the operator's tools, a model.

**Symptom.** The origin was lost while no mirror had some deltas of its last versions. From 25 s later, `restore` could recover only the backup, which undid a
takedown that a full mirror held. Its advice also named versions that no mirror could complete.

**Cause.** `restore` knew only each mirror's served root and newest manifest. A mirror stops serving a superseded version to clients after 25 s, although it
retains it, and a partial mirror does so at once.

**Fix.** `GET /v1/manifest?max_version=V` offers the manifests of a mirror's window; lookups keep their 25 s bound. After a failure, `restore` repairs its copy to each
offered version, newest first, and advises the first that succeeds. Buckets that a failed attempt overwrote come from the backup again.

**Failed attempt.** A search that began below the failed version advised the backup when `--discard-after-version` was too low, although a later version was complete.

**Cost.** A failing restore takes at least 2 s more per incomplete version. A mirror keeps up to 33 manifests on its heap.

**Tests.** `RestoreTest.lastCompleteVersionIsAdvisedAndRecoveredAfterItsFallbackHasExpired`,
`StoreRestorerTest.olderVersionUsesTheBucketsOfTheBaseAndTheDirectoryOfALaterVersion`.
