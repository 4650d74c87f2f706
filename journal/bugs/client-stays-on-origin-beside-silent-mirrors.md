# A client stayed on the origin for over three minutes

**Symptom.** In the scenario `block-page` (5 origin nodes, seed 7207), a TypeScript client took all its answers of 180 s from the origin, although 4 of 16 mirrors served. The others were silent.

**Cause.** A client that has left refusing mirrors probes once per 16 s, to spare an overload, and every other probe goes to its home region. It kept that pace until a probe succeeded.
In the simulator, 27 of 200 seeds had found no mirror after 45 lookups, 4 s apart.

**Fix.** A probe that times out ends the slow pace for a client on the origin, because an overloaded mirror refuses at once. All 200 seeds of `OriginDepartureTest` now leave the origin, within 23 lookups.
The median fell from 12 lookups to 10, but the quickest need 7 instead of 3. No shared vector covers the rule.
