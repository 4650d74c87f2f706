# After a pause, a late time proof made fresh roots look expired

**Found by** an independent tester of lookups, a model.

**Symptom.** A client was stopped for 305 s between creating a nonce and its signature. Both libraries then called a root of 2 s stale, and requested no other proof.

**Cause.** The upper bound is the proof's timestamp plus all time since the nonce, so it contained the pause twice.

**Fix.** Both libraries discard a proof whose nonce is over 20 s old, attached or requested, and a request is repeated with a new nonce. The origin's discarded timestamp still raises the lower bound, so the fallback keeps that evidence against a slow clock.

**Rejected.** Failing the attempt for a late proof would blame an honest node, and could start the fallback beside a reachable signer. Repeating without a limit would let a slow node prolong a search. So the third proof in a row is kept: it is a valid bound, only a loose one.

**Cost.** One more round trip after such a pause. A node that takes about 20 s per proof is asked three times. A pause of under 20 s still counts twice. Not measured.

**Tests.** `FreshnessTest.proofSignedAfterAPauseIsRequestedAgain`, and "that is signed after a pause is requested again" in `time.test.ts`. Both also check that an expired root is refused. The first Java version passed without the fix, probably because the origin was asked with a newer nonce; the origin now refuses.
