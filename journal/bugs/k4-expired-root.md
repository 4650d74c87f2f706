# An expired root was accepted although a signer was reachable

**Found by** the project's fault tests, and reproduced by an independent tester of the clients, a model.

**Symptom.** With the clock set back by 120 s between two processes and an origin that took 2 s, both clients showed a removed review.

**Cause.** The time search asked one origin node and ended after 1.2 s. Only the wall clock carried the stored proof.

**Fix.** The search asks every origin node, and waits the request timeout of 5 s for each. On Linux, the boot id and `CLOCK_BOOTTIME` carry
the proof across processes.

**The remaining case cannot be detected.** Take two devices that stored the same proof at time T and were switched off. The first starts at
T + 200 s with a correct clock, while the origin is down, and an honest mirror serves the root of T. The second starts at T + 320 s with a
clock that has lost 120 s, and reaches only a mirror that replays the same bytes and headers. Their files, clock readings and received bytes
are equal, so any client decides alike on both. The first must accept, because one honest mirror must suffice; the second then accepts an
expired root. `minTimeSource` set to `proof` refuses on both.

**Cost.** While the origin is silent, a new client waits about 6 s instead of 1.2 s, and again after each 300 s. With five origin nodes it
starts up to 10 time requests instead of 6.

**The earlier limit of 6 requests cannot be kept.** It allowed 5 mirrors and one origin node. No client may accept an expired root while an
origin node can sign, and any one of them can be the last that does, for example in holdover after the others have restarted. No response of
another node shows that. So a client must ask all N before the fallback, which leaves 6 - N requests for mirrors: one with five origin nodes.
A client that reaches no origin node sees the same failures, and needs a mirror to relay its nonce. With one request, the mirror that replays
the expired root could force the fallback alone, where 0.5.0 asked four more. Thus 5 + N is the lowest count that fixes this bug and accepts
nothing that 0.5.0 rejected. `SimulatedPolicyTest` and `start-during-outage` allow exactly that.

**Tests.** `TimeFallbackTest.slowOriginNodeIsAwaitedBeforeTheFallback` and `bootClockRevealsAClockStepBetweenProcesses`,
`time-fallback.test.ts`.

**Independent check,** by a model that did not write the change. The total of 5 + N is less strict than 6, and the argument for it holds. The mirrors' share
is unchanged, and both clients' tests with one origin node still allow 6. `SimulatedPolicyTest` bounded only the sum; it now counts each node.
