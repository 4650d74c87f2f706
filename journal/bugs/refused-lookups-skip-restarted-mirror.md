# Lookups did not return to a restarted mirror that answered others

**Found by** an independent tester of the clients, a model, with real nodes. **Fixed** in both clients.

**Symptom.** Three mirrors refused 300 concurrent lookups with 409, and the origin was unreachable. The preferred mirror was killed and restarted, and then answered.
In Node 91 lookups failed. In Java 61 failed, and 181 were pending after 100 s. Without the restart, all succeeded.
[Repeats in the scan](busy-mirrors-hide-honest-one.md) did not remove the cause: with them, Node needed 30 s after the recovery, and Java answered 43 of 300.

**Cause.** During the restart, each lookup's last failure at that mirror became `unreachable`. Free repeats take only busy or lagging mirrors, and `followWinner` only untried ones.
That left the retry budget, with one token per second, and the scan, which serves one lookup at a time. The outdated failure also counted toward the lookup's exhaustion.

**Fix.** The policy records when each mirror last won. A preferred mirror has recovered if it has won since it was unreachable for this lookup, or since it failed a concurrent one.
Each round asks one such mirror without tokens, after the backoff and any penalty. An exhausted lookup asks them once more, and waits for those attempts.
That happens once per lookup, so a mirror that drops the connection for one query cannot keep it pending. A later attempt that finds the mirror unreachable deletes the record.
On real nodes, both clients then answered 300 of 300, Java within 5 s of the recovery and Node within 11 s (one run, on a loaded machine).

**Cost.** An overloaded mirror that answers some lookups and drops others gets repeats outside the budget, as a busy one does. A failing lookup can last one attempt timeout longer.
A lookup whose retry duration ends before the mirror's first answer still fails: 11 of 300 in a simulated recovery at second 56.

**Tests.** `SimulatedPolicyTest.concurrentLookupsReturnToARestartedMirror` (4 to 64 of 300 without the fix) and `exhaustedLookupAsksARecoveredMirrorOnce`.
The TypeScript client replays the decision vectors "a mirror restarts in 4000 ms" and "7700 ms".
