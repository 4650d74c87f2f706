# One silent origin node stalled `write` for minutes

**Found by** an independent tester of the moderator's commands, a model. With the first node paused, none of 30,000 reviews was stored after
100 s.

**Cause.** Each admin request started at the first node, with a timeout of 15 s.

**Fix.** `AdminClient` starts at the node that answered last, and gives the first round of a query a short timeout.

**Cost.** A slow query is sent twice.

**Test.** `AdminClientTest`.
