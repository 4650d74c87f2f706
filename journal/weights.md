# Weights that grow with uptime

A mirror's weight was its [declared uplink](bugs/self-declared-weight.md), which the origin cannot check.

Accumulating exact uptime would change the rule that applies audits. Instead the leader raises a weight by 1/32, at least by 1, for each 120 audit intervals that
a mirror spends online without interruption, and the log carries only the result. From 10, the default of 40 takes 30 hours and 1,000 takes 152. A nightly reconnection costs
at most one step; a rule that needs a whole day online would never raise such a mirror. A later increase of the declared uplink grows in the same way, or a mirror would join at 40 and then declare 1,000.

Weights are relative, so mirrors that enrol together share the traffic equally at first. Mirrors that `network create` lists, as in test clusters and benchmarks, keep their listed weights.
A mirror sizes its feed by its configured uplink, so the mesh is unaffected. The origin cannot measure an uplink: after six days online, a false declaration gets its weight.

## Compatibility

The rule starts with log format 6. The leader puts the initial weight into the enrolment's log entry, so an older entry applies as before. An existing mirror keeps its weight.
The commands of release 0.6.0 reject an unknown member, and some already send `regions=true`, so the overview has `slow_start` only with a parameter of its own.
