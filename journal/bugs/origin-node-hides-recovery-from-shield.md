# One compromised origin node hid a recovery from a shield

**Found by** [an independent tester](../check-delegated-time.md), a model, before any release had it.

**Symptom.** With one origin node that kept granting under the stolen key, and another that showed the new key epoch, a shield without an honest feed confirmed the old root until the test timed out after 90 s.
A client that reaches a shield does not ask the origin, so with one shield, or one node nearest to all, nothing bounded that time.

**Cause.** The shield renewed only at its nearest node. A later epoch discarded the current grant, but the next grant of the earlier epoch was accepted again.

**Fix.** It renews at the configured nodes in turn, and ignores grants of earlier epochs for 10 minutes after it has seen a later one. The limit is needed because that epoch is unverified.
The cost: its signed time is ahead by up to the round trip to the farthest node instead of the nearest, and one node that invents an epoch can stop all shields from signing.

**Tests.** `ShieldRelayTest.compromisedOriginNodeCannotHideARecoveryThatAnotherShows`, and `ShieldSignerTest`.
