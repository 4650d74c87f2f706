# A member that missed a replacement blocked every election

**Found by** an independent tester of the origin, a model.

**Symptom.** Of three members, the added one and one that had been stopped during `origin replace` elected no leader, although both disks were intact.

**Cause.** Ratis refuses a candidate outside the voter's own membership. Raft requires that vote, and the voter could not win with its shorter log.

**Fix.** On a node without a leader, `VotesAcrossMemberships` gives Ratis such a request under the id of a known peer. The gate, the comparison of logs and the fsync
apply as to any vote. Since the stored vote no longer names its candidate, a term with a stored vote grants none again. The node learns the membership from the winner's log.

**Rejected.** Adopting a newer membership from a peer needs a restart of Ratis, which discards it again at the next append of earlier entries.

**Cost.** A repeated vote request is refused. The transport never repeats one.

**Tests.** `MissedReplacementTest`, also with a disk from before the replacement; `VotesAcrossMembershipsTest` for one vote per term.
