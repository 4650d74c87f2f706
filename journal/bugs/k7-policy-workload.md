# The policy failed two tests under the workload of 0.4.0

**Found by** the project's simulator ([policy-revision.md](../policy-revision.md#the-workload-of-040)). All figures here are simulated.

**Symptom.** With 60% forwarding, mirrors near their capacity sent 0.88% to the origin, and a client was still there 5 s after the mirrors had returned.

**Cause.** Tail probes added to the queues. In the second case, a probe joined a connection attempt that dated from the outage, and the next probe was 4 s away.

**Fix.** Tail probes are off by default, [also in browsers](k6-browser-stampede.md). Probes avoid mirrors with an unanswered handshake. A client on the origin probes every 2 s unless
mirrors were overloaded, and takes its home region and any region in turn. The share near capacity is 0, 0.05% and 0 with seeds 1 to 3.
Of nine further seeds, run just before the last change of the origin's delay, one still left one of 40 clients on the origin after 5 s.

**Cost.** Node loses the tail probe's gain at packet loss; not measured. Java has its shorter retransmission timeout.

**Tests.** `SimulatedPolicyTest` forwards 60% again, and runs both cases with seeds 1 to 3. The earlier policy fails each with one of them.
`FailoverTest` uses the default policy again.

**The timeout of 3 s in an origin outage is restored only in part.** Since the [fix of expired roots](k4-expired-root.md), a time request has 5 s. A shorter wait for mirrors would
let a liar's refusal outrun a slow mirror's proof. So `startingClientInAnOriginOutageNeedsThreeSecondsUnlessATimeRequestIsUnanswered` requires a verified answer within 3 s,
and allows 5 s more only while a time request is pending.
`startingClientInAnOriginOutageNeedsThreeSeconds` has both earlier cases with a plain 3 s. The one with silent mirrors passes only with the time search's earlier 1.2 s,
because they look like the slow mirror of `slowMirrorsTimeProofIsAwaited`.

**Independent check,** by a model that did not write the change. The workload and `FailoverTest` are as strict as before. The case with silent mirrors is not:
with the default parameters it fails at 3 s. That stays, because a pass would need a client that ignores a proof that takes 3 to 5 s.
