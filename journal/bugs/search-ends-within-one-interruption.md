# A search gave up on a mirror within one short interruption

**Symptom.** In a random fault schedule (3 origin nodes, seed 7105), a lookup failed after 19.8 s although one of 40 mirrors was honest. The origin was down, the other
mirrors used a stolen key, and a proxy answered for the honest one during the 2 s after its first request.

**Cause.** A search ended once it was 15 s old and every node had failed twice. The scan starts at 10 s, so both failures of a mirror that it reached late could fall
into one interruption. Failures from before the search counted too. The history lacks the single attempts, so that run's order is inferred.
In the simulator, an interruption of 8 s hid 10 and 14 of 48 mirrors; one of 2 s hid none from a client without earlier failures.

**Fix.** An unreachable mirror or shield has finally failed only after failures that are 10 s apart (`scan_delay_millis`). `InterruptedMirrorTest` finds all 48.
A search in which every node fails can last up to 10 s longer, plus the wait for the scan's next pass.
The first version counted only a search's own first failure, which [delayed concurrent lookups](concurrent-lookups-fail-late.md).

**Not adopted.** The same rule for origin nodes. Their requests are rationed, so 56 of 500 concurrent lookups did not end in time. They are asked from 1.5 s on anyway.
