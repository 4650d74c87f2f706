# Without a signer, one liar passed an expired root beside honest mirrors

**Found by** a review of the known issues, by a model. It is the remainder of [the slewed clock](slew-without-signer.md), and the same for a clock that was set back unobserved or never proven.

**Symptom.** In a network without shields, the origin was down and a device's clock was slow. The client accepted an expired root from a mirror whose `Date` header matched that clock, although two honest mirrors knew the time.

**Cause.** The fallback used the device's clocks and the answering node's header, and nothing that any other node knew.

**Fix.** Before the fallback accepts a root, the client [polls](../../docs/design/time.md#the-fallback) other operators' mirrors for their root. The roots raise the lower bound on the present, which already exposed slow clocks.
The upper bound is at least the time that over half of the operators' `Date` headers have reached. Both clients have the rule, with shared vectors.

Measured once on a busy host, with one origin node and three mirrors as processes. The origin was killed, and a server that replayed answers with a forged header replaced one mirror.
A preloaded library advanced the mirrors' wall clocks by 310 s and the device's by 40 s, and a new boot id hid the difference.

| Device | Mirrors | Before, Java and Node | Now, Java and Node |
|---|---|---|---|
| Set back by 270 s after a proof; the root is over 310 s old | One liar, two honest | Accepted | Refused |
| 270 s slow and never proven; the same root | One liar, two honest | Accepted | Refused |
| Correct; a fresh root | One honest, one silent, one whose header is an hour ahead | Answered in 9 and 12 s | Answered in 19 and 20 s |

A slewed clock was tested only with simulated clocks.

**Cost.** Only lookups that use the fallback pay.

- A client sends 4 to 12 requests for the root per 30 s, first to the mirrors that its time search has asked. With too few responses, the lookup waits up to 5 s for them.
- A root expires up to 4.3 s early, plus a response time: 1 s for the header's resolution, and the slew allowance of a poll.
- If two or more operators, and most of those that respond, send headers that are ahead, a correct clock gets no answer while there is no signer. That device receives the same bytes as a slow one beside one liar,
  so no rule serves one and refuses the other. An explicit failure is the smaller harm. A root that is fresh by a running client's proof with its slew allowance is still accepted.

**Still open.** A slow clock accepts an expired root if liars are half or more of the operators that respond, or only one responds, and none shows a root later than that clock.
Until a client has read the signed directory, each mirror counts as its own operator.

**Rejected.**

- *The headers of the refused time requests.* They cost nothing, but a mirror that waits for a silent origin sends none in time, and they have no root. Not built.
- *Let a single header overrule the device.* The only reachable node would then fail every lookup by [its own wrong clock](origin-date-from-wrong-clock.md). Not built.
- *Accept once two operators confirm the device.* A search visits every mirror, so two liars in any fleet would suffice. Not built.

The fault checker keeps its excuses for slow clocks. Once a device of the fault runs has one faulty mirror, all mirrors that it learns from the directory are faulty too, so no step guarantees an honest majority.

**Tests.** `TimeFallbackTest.oneLiarBesideHonestMirrorsPassesNoExpiredRoot` and the four after it; `time-fallback.test.ts`, "one liar passes no expired root"; `time-states.json`.
Expected failures: `slewWithoutARawClockOrAnHonestMirrorRejectsAnExpiredRoot` and `correctClockGetsAnAnswerAlthoughMostDateHeadersAreAhead`.
