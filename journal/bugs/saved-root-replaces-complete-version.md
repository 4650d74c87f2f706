# A mirror left a complete version for one that no node could complete

- **Found by** an independent tester of the mirror fixes, a model. It is a regression of [this fix](saved-root-is-not-followed.md).
- **Symptom.** With the origin down, a restarted full mirror moved from version 57 to a restarted partial mirror's version 61. Lookups of a company that had changed in a shard which that peer lacked then failed.
- **Cause.** The mirror followed any verified newer root, without checking that a source had the changed buckets.
- **Failed attempt.** The mirror moved only after a dry run had fetched and verified every changed bucket within 10 s. That kept removed reviews online, [behind an incomplete newer version](newest-saved-root-blocks-takedown.md) and [for large changes](dry-run-never-completes.md), so it was undone. Any rule that keeps the older version has this fault, because an unavailable change may be a takedown.
- **Fix.** The mirror still follows the newer root, and keeps its last complete version until that expires. A lookup gets it only after every later version has failed for lack of a source, and if `min_version` allows it. So a takedown still shows wherever some reachable node has it.
- **Cost.** A full mirror that reaches no such node can serve a removed review for the 5 minutes of a root, as a mirror that is cut off entirely already could.
- **Tests.** `RestartedMirrorTest.fullMirrorAnswersIfItsOnlySourceFailsAfterSupplyingTheTopTree`, and `ReplicaTest.fullMirrorServesItsCompleteVersionUntilExpiryOnlyIfNoLaterOneHasASource`.
