# An outage of the leader's resolver marked every mirror offline

- **Found by** an independent tester of the serving fixes, a model.
- **Symptom.** With the origin's names in `/etc/hosts` and a silent name server, both answering mirrors were `offline` after 59 s.
- **Cause.** The leader tested its resolver by connecting to other origin nodes, whose names can be cached, in the hosts file, or IP literals.
- **Fix.** If a mirror's name does not resolve, `ResolverCheck` queries a random name, which no cache holds. Without a definite answer the audit is
  discarded. The leadership moves once that happens for half of the mirrors; before, any finished audit reset the count.
- **Rejected.** Comparing with other mirrors' names, which stay cached while the first expired one fails three times. Parsing the message of
  `UnknownHostException`, which the C library translates; `SystemResolver` reads the code of `getaddrinfo` instead.
- **Cost.** At most one query for a random name in 3 s while a name fails, and about 1 s more for the audit of a silent name.
- **Limit.** A resolver that denies every name, or denies the random one from a cached root zone while its uplink is down, counts as working.
- **Test.** `MirrorProbeTest.outageOfTheOwnResolverGivesNoResult`.
