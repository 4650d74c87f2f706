# An independent check of shields and delegated time

The tester is a model that wrote none of this code. It had three goals: an expired root accepted outside the stated limits, a failed lookup although an honest
mirror and a signer are reachable, and a recovery hidden for longer than documented. It reached each. All runs were on a shared machine.

## Faults

Reading the code against the design found all five. Each has a test that failed before its fix.

| Goal | Fault | In |
|---|---|---|
| Hidden recovery | [One compromised origin node kept renewing a shield](bugs/origin-node-hides-recovery-from-shield.md) | The shield |
| Expired root | [A renewal by a shield did not reveal paused clocks](bugs/renewal-by-shield-misses-pause.md) | Both clients |
| Expired root | The session restored a proof that a newer root had voided (the same report) | TypeScript |
| Failed lookup | [A fast clock never asked the answering node for the origin's proof](bugs/fast-clock-never-asks-for-origin-proof.md) | Both clients |
| A weaker source than demanded | [The session's delegated proof satisfied `minTimeSource: 'proof'`](bugs/session-ignores-demanded-proof.md) | TypeScript |

Three have one cause: a step that used to yield the origin's proof now yields a delegated one, and the rule behind it was not revisited.

**Still open.** A client's own check needed one honest origin node that the client reaches. A shield's needs one that the shield reaches and that grants it something, so a
compromised node can still renew a shield that the others refuse or cannot reach. Confirming a root only after grants from a majority would bound that by one holdover. It was not built:
the hedged request does not tell which node answered, and a starting shield would refuse checks for some seconds. It has an expected-failure test.

## The randomized search

`TimeStateSearchTest` draws 60 steps per seed: idling, slew, sleep, clock steps, pauses of both clocks, restarts with an unobserved step, rotations, recoveries, delayed and forged proofs, and
old and new roots. Its oracle keeps the true time. It excuses an expired root only by a pause since the last honest proof, or by a forged proof and the device's lag, plus 2 s.
With the origin reachable, a new root must be accepted within three searches. Before the fix, seed 575 was the first to fail. After it, 200,000 seeds passed; the suite runs 5,000.

It runs only the Java rules, without the raw clock, concurrent requests or the stores. The TypeScript rules were compared by reading, and by the shared vectors.

## The real programs

Three origin nodes, two mirrors and two shields ran as processes. A local proxy replayed a root of age 326 s, and signed a time that agreed with a shield's real `mirror.key` and its published delegation.

| TypeScript client | Clock | Outcome of the replay |
|---|---|---|
| Current | Correct, or an hour fast | Refused |
| Current | 310 s slow, with a state file in which 0.6.0 had stored a proof | Refused |
| Current | Slow by the root's age, never proven | **Accepted**, as `delegated_proof`: the stated limit, and the proof that the forgery was valid |
| Current with a format 1 configuration, and 0.6.0 | The same | Refused |

The proxy spoke only HTTP/1.1, so its runs with the Java client showed nothing. Against the honest cluster, both current clients and 0.6.0's TypeScript client succeeded before, in and after
an origin outage with a key rotation at its end. 0.6.0 got the origin's proof, and used its fallback in the outage. In the outage, a new client that was an hour slow succeeded, and one that was an hour fast failed, as documented.

After the fixes, `chaos --shields --origins 3 --mirrors 6 --seed 41` ran all eight shield scenarios, the stolen shield key among them. It passed, with 20,469 accepted answers in Java and 8,208 in TypeScript.

The extension was only read: its cache revalidates through the library, and an answer on screen ages from the library's bound with the slew allowance.

## What held, by reading

| Attempt | Why it fails |
|---|---|
| A delegated time as the origin's, or another note of `mirror.key` as a time | Each has its own type line |
| A delegation of another network or key epoch, or a time outside it | Both clients check the scope of both notes, and the interval |
| A shared, batched or prefetched nonce | The bound starts at the nonce's creation, so a delay only raises it |
| A proof far in the future | The delegation ends after 12 minutes, the proof never reaches the evidence, and the answering node is asked for another |
| A shield's restart, clock step or slow grant | The holdover is not stored, ends on divergence, and starts before the request |
| A volunteer that declares the role, or re-enrols | The role comes only from the invitation |
| A frozen signed time, to suppress the key-epoch check | The timer runs on the device's clocks, and any difference counts as elapsed |

Two cases are within the limits but easy to overlook. A clock that was fast at the origin's last proof and was then corrected unobserved counts as slow, although it is right.
A recovery voids the stored proof, so the device counts as never proven; the guarantee now says so.

## Guards and replaced tests

`ShieldGuardsTest` covers three guards that had no test: no delegation without a majority, no shield invitation before log format 5, and no shield whose quota is too small. All held, and each test fails with its guard disabled.

The three key-epoch tests that now construct `OriginCheck` assert the same as before, and so do the relay and handler tests. The four deleted cases ran beside 0.4.0 or 0.5.0, and their code went with them.
The checker's new excuses apply only to clients with shields. `shieldSeedsAMirrorBeforeTheOriginDoes` is weaker than its first form, which also put the shield before unready volunteers, but it tests the documented rule.
