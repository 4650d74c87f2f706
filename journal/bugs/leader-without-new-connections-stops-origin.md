# A leader that could open no connection stopped the origin

**Found by** an independent tester of the core, a model.

**Symptom.** While the leader's resolver failed, one write of 600 kB stopped all signing, and no other node took over.

**Cause.** Large calls have their own connection, opened on first use. Heartbeats continued on the established one.

**Fix.** After a large call has failed without a connection, later ones use the heartbeats' connection until their own is established.

**Cost.** Meanwhile a large entry delays heartbeats, which on a slow link causes an election.

**Tests.** `ReplicationTest.leaderThatCannotOpenConnectionsReplicatesALargeEntry`.
